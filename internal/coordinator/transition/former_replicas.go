package transition

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxDropsPerSecond is divided by the pacer's slowdown. A drop costs Apply about as much as the expiry of a noncurrent
// version.
const maxDropsPerSecond = 8000

// DropFormerReplicas scans once after each recorded backup while rows have former replicas, until ctx is done. It needs
// no lifecycle rule.
func (m *Manager) DropFormerReplicas(ctx context.Context) {
	store := m.config.Store
	scanner := store.NewScanner()
	async.RunPeriodically(ctx, pollInterval, func() {
		// A row that is converted after these reads is not in the backup.
		backupIndex := store.GetLastBackupIndex()
		if backupIndex == m.droppedBackupIndex.Load() {
			return
		}
		if store.GetStripeCounts().GetFormerChunkCount() > 0 {
			if !m.config.IsHistoryChecked() {
				return
			}
			if err := m.dropUpTo(ctx, scanner, backupIndex); err != nil {
				m.config.Logger.Debug("scan for former replicas was interrupted", "error", err)
				return
			}
		}
		m.droppedBackupIndex.Store(backupIndex)
	})
}

func (m *Manager) dropUpTo(ctx context.Context, scanner *metadata.Scanner, backupIndex uint64) error {
	var owners []*protocol.Owner
	logDrop := func() error {
		pause := m.config.Store.GetPacer().ScalePause(time.Duration(len(owners)) * time.Second / maxDropsPerSecond)
		drop, endTime := &protocol.DropFormerReplicas{Owners: owners}, time.Now().Add(pause)
		_, err := m.config.Proposer.Apply(ctx,
			&protocol.Command{Operation: &protocol.Command_DropFormerReplicas{DropFormerReplicas: drop}})
		owners = nil
		async.Sleep(ctx, time.Until(endTime))
		return err
	}
	err := scanner.RunCycle(ctx, metadata.ScanJob{
		MaxConversionIndex: backupIndex,
		Visit: func(owner *protocol.Owner, chunk *protocol.Chunk) error {
			if m.needsFormerReplicas(chunk) {
				return nil
			}
			if owners = append(owners, owner); len(owners) < state.MaxDroppedOwnerCount {
				return nil
			}
			return logDrop()
		},
	})
	if err != nil || len(owners) == 0 {
		return err
	}
	return logDrop()
}

// needsFormerReplicas reports whether the stripe of chunk has a lower margin than 3 replicas, because fragments are
// unavailable or damaged. Its former replicas may then be the last copies, and wait for a later backup.
func (m *Manager) needsFormerReplicas(chunk *protocol.Chunk) bool {
	store, intactCount := m.config.Store, 0
	for _, source := range repair.ListSources(m.config.GetVolumes(), chunk) {
		if store.GetDamagedCount(source.Replica.VolumeId) == 0 {
			intactCount++
		} else if isDamaged, err := store.IsDamaged(source.Replica); err == nil && !isDamaged {
			intactCount++
		}
	}
	return chunk.GetLayout().ComputeMargin(intactCount) < protocol.Replicated3.ComputeMarginWithout(0)
}

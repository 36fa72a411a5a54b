package transition

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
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
		Visit: func(owner *protocol.Owner, _ *protocol.Chunk) error {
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

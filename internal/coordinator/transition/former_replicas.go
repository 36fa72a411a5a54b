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

const (
	// maxDropsPerSecond is divided by the pacer's slowdown. A drop costs Apply about as much as the expiry of a noncurrent
	// version.
	maxDropsPerSecond = 8000
	// minRescanDelay is the least time between a scan that has kept former replicas and its repetition.
	minRescanDelay = time.Minute
)

// rescanDutyCycle keeps such repetitions to about 5% of the time.
var rescanDutyCycle = async.DutyCycle{PauseRatio: 20}

// DropFormerReplicas scans after each recorded backup while rows have former replicas, until ctx is done. It needs no
// lifecycle rule.
func (m *Manager) DropFormerReplicas(ctx context.Context) {
	store := m.config.Store
	scanner := store.NewScanner()
	var rescanTime time.Time // It is zero unless the last scan has kept former replicas.
	async.RunPeriodically(ctx, pollInterval, func() {
		// A row that is converted after these reads is not in the backup.
		backupIndex, startTime := store.GetLastBackupIndex(), time.Now()
		if backupIndex == m.droppedBackupIndex.Load() && (rescanTime.IsZero() || startTime.Before(rescanTime)) {
			return
		}
		keptCount := 0
		if store.GetStripeCounts().GetFormerChunkCount() > 0 {
			if !m.config.IsHistoryChecked() {
				return
			}
			var err error
			if keptCount, err = m.dropUpTo(ctx, scanner, backupIndex); err != nil {
				m.config.Logger.Debug("scan for former replicas was interrupted", "error", err)
				return
			}
		}
		if rescanTime = (time.Time{}); keptCount > 0 {
			m.config.Logger.Warn("stripes with too few intact fragments keep their former replicas", "chunk_count", keptCount)
			rescanTime = time.Now().Add(max(minRescanDelay, rescanDutyCycle.ComputePause(time.Since(startTime))))
		}
		m.droppedBackupIndex.Store(backupIndex)
	})
}

// dropUpTo returns the number of stripes that keep their former replicas although backupIndex contains them.
func (m *Manager) dropUpTo(
	ctx context.Context, scanner *metadata.Scanner, backupIndex uint64,
) (keptCount int, _ error) {
	var batch []repair.OwnedChunk
	checker := m.config.Repair.NewFragmentChecker()
	dropBatch := func() error {
		pause := m.config.Store.GetPacer().ScalePause(time.Duration(len(batch)) * time.Second / maxDropsPerSecond)
		endTime := time.Now().Add(pause)
		droppedCount, err := m.dropVerified(ctx, checker, batch)
		batch, keptCount = nil, keptCount+len(batch)-droppedCount
		async.Sleep(ctx, time.Until(endTime))
		return err
	}
	err := scanner.RunCycle(ctx, metadata.ScanJob{
		MaxConversionIndex: backupIndex,
		Visit: func(owner *protocol.Owner, chunk *protocol.Chunk) error {
			if batch = append(batch, repair.OwnedChunk{Owner: owner, Chunk: chunk}); len(batch) < state.MaxDroppedOwnerCount {
				return nil
			}
			return dropBatch()
		},
	})
	if err != nil {
		return 0, err
	}
	err = dropBatch()
	return keptCount, err
}

// dropVerified is the only proposer of DropFormerReplicas, and enforces its invariant (R29): a stripe loses its former
// replicas only if its volumes have just read enough intact fragments for the margin of 3 replicas. The absence of
// damage reports is no evidence, because nothing may have read the stripe since its conversion. A fragment's own
// checksum suffices: the conversion has decoded these fragments from disk, and a copy must match the row's checksum.
func (m *Manager) dropVerified(
	ctx context.Context, checker *repair.FragmentChecker, stripes []repair.OwnedChunk,
) (droppedCount int, _ error) {
	drop := &protocol.DropFormerReplicas{}
	for index, intactCount := range checker.CountIntactFragments(ctx, stripes) {
		if stripes[index].Chunk.GetLayout().ComputeMargin(intactCount) >= protocol.Replicated3.ComputeMarginWithout(0) {
			drop.Owners = append(drop.Owners, stripes[index].Owner)
		}
	}
	if len(drop.Owners) == 0 {
		return 0, ctx.Err()
	}
	_, err := m.config.Proposer.Apply(ctx,
		&protocol.Command{Operation: &protocol.Command_DropFormerReplicas{DropFormerReplicas: drop}})
	return len(drop.Owners), err
}

package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

const rebalanceReason = "rebalance"

func selectAll(placement.ChunkVolumes) bool {
	return true
}

// findRebalanceWork waits while a repair is deferred, because a rebalance would move those replicas too.
func (c *copier) findRebalanceWork() copyWork {
	store := c.config.Store
	if !store.GetRepairSettings().IsRebalancing || len(selectDeferred(store, c.config.Liveness.GetSnapshot())) > 0 {
		return copyWork{}
	}
	return copyWork{backlog: 1}
}

// PreviewRebalance scans all chunks and returns the moves that the current ranking requires.
func (m *Manager) PreviewRebalance(ctx context.Context) (*protocol.RebalancePreview, error) {
	volumes := m.config.Liveness.GetSnapshot()
	var mutex sync.Mutex
	preview := &protocol.RebalancePreview{}
	movesByVolume := map[protocol.VolumeID]*protocol.VolumeMoves{}
	getMoves := func(id protocol.VolumeID) *protocol.VolumeMoves {
		if movesByVolume[id] == nil {
			movesByVolume[id] = &protocol.VolumeMoves{VolumeId: id}
		}
		return movesByVolume[id]
	}
	addChunk := func(owner *protocol.Owner, chunk *protocol.Chunk) error {
		moves := planRebalance(volumes, owner, chunk)
		mutex.Lock()
		defer mutex.Unlock()
		preview.ScannedChunkCount++
		for _, step := range moves {
			preview.MoveCount++
			preview.MoveBytes += uint64(chunk.Size)
			getMoves(step.replica.VolumeId).OutgoingBytes += uint64(chunk.Size)
			getMoves(step.destinationID).IncomingBytes += uint64(chunk.Size)
		}
		return nil
	}
	if err := m.config.Counter.scanner.RunCycle(ctx, metadata.ScanJob{Select: selectAll, Visit: addChunk}); err != nil {
		return nil, fmt.Errorf("scan metadata: %w", err)
	}
	for _, id := range slices.Sorted(maps.Keys(movesByVolume)) {
		preview.Volumes = append(preview.Volumes, movesByVolume[id])
	}
	return preview, nil
}

// runRebalancePass counts and then moves the misplaced replicas, and ends the rebalance if none is left.
func (c *copier) runRebalancePass(ctx context.Context, _ func() *copyWork) (repeatsAtOnce bool) {
	preview, err := c.PreviewRebalance(ctx)
	if err != nil {
		c.logFailure(ctx, err, "rebalance failed")
		return false
	}
	c.rebalanceRemaining.Store(int64(preview.MoveCount))
	result := c.runScanPass(ctx, rebalanceReason, selectAll, planRebalance)
	if !result.isComplete {
		return result.movedCount > 0
	}
	err = c.UpdateSettings(ctx, func(settings *protocol.RepairSettings) { settings.IsRebalancing = false })
	c.logFailure(ctx, err, "end of the rebalance was not logged")
	return err == nil
}

package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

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
	isScanned := func(protocol.VolumeID) bool { return true }
	err := m.config.Store.ScanChunks(ctx, getScanParallelism(), isScanned, func(owner *protocol.Owner, chunk *protocol.Chunk) error {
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
	})
	if err != nil {
		return nil, fmt.Errorf("scan metadata: %w", err)
	}
	for _, id := range slices.Sorted(maps.Keys(movesByVolume)) {
		preview.Volumes = append(preview.Volumes, movesByVolume[id])
	}
	return preview, nil
}

// runRebalancePass counts and then moves the misplaced replicas, and ends the rebalance if none is left.
func (m *copier) runRebalancePass(ctx context.Context) (hasProgressed bool) {
	preview, err := m.PreviewRebalance(ctx)
	if err != nil {
		m.logFailure(ctx, err, "rebalance failed")
		return false
	}
	m.rebalanceRemaining.Store(int64(preview.MoveCount))
	result := m.scanVolumes(ctx, "rebalance", func(*liveness.Volume) bool { return true }, planRebalance)
	if !result.isComplete {
		return result.movedCount > 0
	}
	err = m.UpdateSettings(ctx, func(settings *protocol.RepairSettings) { settings.IsRebalancing = false })
	m.logFailure(ctx, err, "end of the rebalance was not logged")
	return err == nil
}

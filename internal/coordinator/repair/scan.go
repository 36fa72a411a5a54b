package repair

import (
	"context"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// countScanBacklog returns the amount of work that only a scan can find.
func (m *mover) countScanBacklog() uint64 {
	status := m.GetStatus()
	backlog := status.BacklogCount - status.DamagedCount
	if status.IsRebalancing {
		backlog++
	}
	return backlog
}

// runScanPass moves replicas in order of urgency. Each class has its own scan, because sorting the 30 million
// replicas of a volume would take gigabytes.
func (m *mover) runScanPass(ctx context.Context) (hasProgressed bool) {
	var movedCount uint64
	if unreadableIDs := m.selectOccupied(func(volume *liveness.Volume) bool { return !volume.IsServing }); len(unreadableIDs) > 1 {
		movedCount += m.scanVolumes(ctx, "one readable replica", isDownAndInactive, planSecondCopy).movedCount
	}
	for _, state := range []protocol.VolumeState{protocol.VolumeState_VOLUME_LOST, protocol.VolumeState_VOLUME_DRAINING} {
		isInState := func(volume *liveness.Volume) bool { return volume.State == state }
		movedCount += m.scanVolumes(ctx, state.String(), isInState, planEvacuation(state)).movedCount
	}
	if movedCount > 0 {
		return true
	}
	return m.config.Store.GetRepairSettings().IsRebalancing && m.runRebalancePass(ctx)
}

// selectOccupied returns the set of volumes that hold replicas and that isSelected accepts.
func (m *mover) selectOccupied(isSelected func(*liveness.Volume) bool) map[protocol.VolumeID]bool {
	ids := map[protocol.VolumeID]bool{}
	for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
		if isSelected(volume) && m.config.Store.GetReplicaCount(volume.VolumeId) > 0 {
			ids[volume.VolumeId] = true
		}
	}
	return ids
}

// scanVolumes applies plan to every chunk with a replica on a volume that isSelected accepts.
func (m *mover) scanVolumes(ctx context.Context, reason string, isSelected func(*liveness.Volume) bool, plan planner) passResult {
	ids := m.selectOccupied(isSelected)
	if len(ids) == 0 {
		return passResult{isComplete: true}
	}
	return m.runPipeline(ctx, reason, func(submit submitFunc) error {
		isScanned := func(id protocol.VolumeID) bool { return ids[id] }
		return m.config.Store.ScanChunks(ctx, getScanParallelism(), isScanned, func(owner *protocol.Owner, chunk *protocol.Chunk) error {
			submit(owner, chunk, plan)
			return ctx.Err()
		})
	})
}

package repair

import (
	"context"
	"sync"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// countScanBacklog returns the amount of work that only a scan can find.
func (m *copier) countScanBacklog() uint64 {
	status := m.GetStatus()
	backlog := status.BacklogCount - status.DamagedCount
	if status.IsRebalancing {
		backlog++
	}
	return backlog
}

// runScanPass moves replicas in order of urgency. Each class has its own scan, because sorting the 30 million
// replicas of a volume would take gigabytes.
func (m *copier) runScanPass(ctx context.Context) (hasProgressed bool) {
	var movedCount, urgentCount uint64
	var urgentScan sync.WaitGroup
	if unreadableIDs := m.selectOccupied(func(volume *liveness.Volume) bool { return !volume.IsServing }); len(unreadableIDs) > 1 {
		urgentScan.Go(func() {
			urgentCount = m.scanVolumes(ctx, "one readable replica", isDownAndInactive, planSecondCopy).movedCount
		})
		// The other copies do not wait for a whole scan that is expected to find nothing.
		if !areSeparatedByPlacement(m.config.Liveness.GetSnapshot(), unreadableIDs) {
			urgentScan.Wait()
		}
	}
	for _, state := range []protocol.VolumeState{protocol.VolumeState_VOLUME_LOST, protocol.VolumeState_VOLUME_DRAINING} {
		isInState := func(volume *liveness.Volume) bool { return volume.State == state }
		movedCount += m.scanVolumes(ctx, state.String(), isInState, planEvacuation(state)).movedCount
	}
	if urgentScan.Wait(); movedCount+urgentCount > 0 {
		return true
	}
	return m.config.Store.GetRepairSettings().IsRebalancing && m.runRebalancePass(ctx)
}

// areSeparatedByPlacement reports whether ids are in one failure domain of a cluster that has one per replica. They then
// share only the chunks that were written while fewer domains were writable.
func areSeparatedByPlacement(volumes *liveness.Snapshot, ids map[protocol.VolumeID]bool) bool {
	domains, affectedDomains := map[string]bool{}, map[string]bool{}
	for _, volume := range volumes.Volumes {
		if domains[volume.FailureDomain] = true; ids[volume.VolumeId] {
			affectedDomains[volume.FailureDomain] = true
		}
	}
	return len(affectedDomains) == 1 && !affectedDomains[""] && len(domains) >= protocol.ReplicaCount
}

// selectOccupied returns the set of volumes that hold replicas and that isSelected accepts.
func (m *copier) selectOccupied(isSelected func(*liveness.Volume) bool) map[protocol.VolumeID]bool {
	ids := map[protocol.VolumeID]bool{}
	for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
		if isSelected(volume) && m.config.Store.GetReplicaCount(volume.VolumeId) > 0 {
			ids[volume.VolumeId] = true
		}
	}
	return ids
}

// scanVolumes applies plan to every chunk with a replica on a volume that isSelected accepts.
func (m *copier) scanVolumes(ctx context.Context, reason string, isSelected func(*liveness.Volume) bool, plan planner) passResult {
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

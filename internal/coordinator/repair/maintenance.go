package repair

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/txn"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
)

// dependsOnMaintenance reports whether a chunk on ids has too few shards outside maintenance for a read.
func dependsOnMaintenance(volumes *liveness.Snapshot, ids placement.ChunkVolumes) bool {
	missingCount := quorum.Count(ids.List(), func(id protocol.VolumeID) bool {
		return volumes.GetVolume(id).IsInMaintenance()
	})
	return !ids.Layout.ComputeMarginWithout(missingCount).IsReadable()
}

// isCopyIntoMaintenance reports whether job replaces the last replica outside maintenance by one inside.
func (m *Manager) isCopyIntoMaintenance(job txn.Copy, destinationID protocol.VolumeID) bool {
	volumes, ids := m.config.Liveness.GetSnapshot(), placement.GetChunkVolumes(job.Chunk)
	return dependsOnMaintenance(volumes, placement.ReplaceVolume(ids, job.Replaces.VolumeId, destinationID)) &&
		!dependsOnMaintenance(volumes, ids)
}

// countCopyIntoMaintenance takes a committed copy.
func (m *Manager) countCopyIntoMaintenance(job txn.Copy, destinationID protocol.VolumeID) {
	if m.isCopyIntoMaintenance(job, destinationID) {
		m.maintenanceOnlyCount.Add(1)
	}
}

// logCopiesIntoMaintenance includes copies in the logged count before they start, so that a leader that stops after
// their commit cannot omit them. The caller calls release after countCopyIntoMaintenance.
func (m *Manager) logCopiesIntoMaintenance(
	ctx context.Context, copies []txn.Copy, destinationID protocol.VolumeID,
) (release func()) {
	var copyCount uint64
	for _, job := range copies {
		if m.isCopyIntoMaintenance(job, destinationID) {
			copyCount++
		}
	}
	if copyCount == 0 {
		return func() {}
	}
	m.runningMaintenanceCopyCount.Add(copyCount)
	m.logMaintenanceOnlyBound(ctx) // A failure does not stop the copies, which may be of last replicas.
	return func() { m.runningMaintenanceCopyCount.Add(-copyCount) }
}

// computeMaintenanceOnlyBound reads the running copies first, because a copy leaves them only after it is counted.
func (m *Manager) computeMaintenanceOnlyBound() uint64 {
	return m.runningMaintenanceCopyCount.Load() + m.countMaintenanceOnlyChunks()
}

func (m *Manager) logMaintenanceOnlyBound(ctx context.Context) (isLogged bool) {
	err := m.UpdateSettings(ctx, func(settings *protocol.RepairSettings) {
		settings.MaintenanceOnlyCount = m.computeMaintenanceOnlyBound()
	})
	m.logFailure(ctx, err, "count of the chunks that are only in maintenance was not logged")
	return err == nil
}

// countMaintenanceOnlyChunks returns maintenanceOnlyCount, which it resets once too few volumes are in maintenance.
func (m *Manager) countMaintenanceOnlyChunks() uint64 {
	chunkCount, volumeCount := m.maintenanceOnlyCount.Load(), 0
	for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
		if volume.IsInMaintenance() {
			volumeCount++
		}
	}
	if protocol.LeastRedundantLayout.ComputeMarginWithout(volumeCount).IsReadable() {
		m.maintenanceOnlyCount.CompareAndSwap(chunkCount, 0)
		return 0
	}
	return chunkCount
}

// logMaintenanceOnlyCount logs each change of computeMaintenanceOnlyBound for the next leader, until ctx is done.
func (m *Manager) logMaintenanceOnlyCount(ctx context.Context) {
	countBacklog := func() uint64 {
		if m.computeMaintenanceOnlyBound() == m.config.Store.GetRepairSettings().MaintenanceOnlyCount {
			return 0
		}
		return 1
	}
	m.repeatPass(ctx, countBacklog, m.logMaintenanceOnlyBound)
}

// findMaintenanceWork returns the chunks of countMaintenanceOnlyChunks, while a volume outside maintenance is writable.
func (c *copier) findMaintenanceWork() copyWork {
	chunkCount := c.countMaintenanceOnlyChunks()
	isDestination := func(volume *liveness.Volume) bool { return volume.AcceptsPut(0) && !volume.IsInMaintenance() }
	if !slices.ContainsFunc(c.config.Liveness.GetSnapshot().Volumes, isDestination) {
		return copyWork{}
	}
	return copyWork{backlog: chunkCount}
}

// runMaintenancePass moves one replica of each chunk that is only on volumes in maintenance to a volume outside.
func (c *copier) runMaintenancePass(ctx context.Context, _ func() *copyWork) (repeatsAtOnce bool) {
	initialCount := c.maintenanceOnlyCount.Load()
	isSelected := func(ids placement.ChunkVolumes) bool {
		return dependsOnMaintenance(c.config.Liveness.GetSnapshot(), ids)
	}
	result := c.runScanPass(ctx, "only in maintenance", isSelected, planMoveOutOfMaintenance)
	if result.isComplete {
		c.maintenanceOnlyCount.CompareAndSwap(initialCount, 0)
	}
	return result.movedCount > 0
}

// planMoveOutOfMaintenance prefers to replace a replica that is unreadable.
func planMoveOutOfMaintenance(volumes *liveness.Snapshot, _ *protocol.Owner, chunk *protocol.Chunk) []move {
	if !dependsOnMaintenance(volumes, placement.GetChunkVolumes(chunk)) {
		return nil
	}
	var moves []move
	for _, replica := range chunk.Replicas {
		if step := (move{replica: replica, mustLeaveMaintenance: true}); volumes.GetVolume(replica.VolumeId).IsServing {
			moves = append(moves, step)
		} else {
			moves = slices.Insert(moves, 0, step)
		}
	}
	return moves
}

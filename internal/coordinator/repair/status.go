package repair

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetStatus returns the backlog and this term's progress.
func (m *Manager) GetStatus() *protocol.RepairStatus {
	status := m.config.Counter.GetBacklog()
	status.CopiedCount, status.CopiedBytes = m.copiedCount.Load(), m.copiedBytes.Load()
	status.FailedCopyCount, status.MaintenanceOnlyCount = m.failedCopyCount.Load(), m.countMaintenanceOnlyChunks()
	// The prediction from free space precedes a scan by hours. Only the scan finds the copies that R21 forbids.
	status.NoDestinationCount = max(status.NoDestinationCount, m.countCopiesWithoutDestination())
	return status
}

// GetBacklog returns the part of the status that any coordinator knows. It scans nothing.
func (c *Counter) GetBacklog() *protocol.RepairStatus {
	settings, damagedCount, volumes := c.Store.GetRepairSettings(), c.Store.CountDamaged(), c.Liveness.GetSnapshot()
	chunks, cluster := c.countChunks(), c.GetCapacity(volumes)
	status := &protocol.RepairStatus{
		UnderReplicatedCount:     chunks.TwoReadableCount + chunks.OneReadableCount + chunks.UnreadableCount,
		Chunks:                   chunks,
		BacklogCount:             damagedCount,
		DamagedCount:             damagedCount,
		VolumeBytesPerSecond:     getVolumeBytesPerSecond(settings),
		RebalanceSourceCount:     uint64(len(cluster.SelectRebalanceSources())),
		NoDestinationCount:       cluster.PredictCopiesWithoutDestination(),
		IsMassOutage:             isMassOutage(volumes, c.Store.GetReplicaCount, c.newOverdueCheck(volumes)),
		IsRecountingSharedChunks: c.needsRecount(),
	}
	if shared := c.Store.GetSharedChunks(); shared.IsCounted && hasEnoughDomains(volumes) {
		status.SharedDomainCount = shared.Count
	}
	for _, volume := range volumes.Volumes {
		if !volume.IsActive() || volume.HasUnlinkedFiles {
			status.BacklogCount += c.Store.GetReplicaCount(volume.VolumeId)
		}
	}
	for id := range c.selectDeferred(volumes) {
		status.DeferredCount += c.Store.GetReplicaCount(id)
	}
	return status
}

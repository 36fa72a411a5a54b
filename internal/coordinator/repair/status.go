package repair

import "github.com/zalvora/zalstore/internal/protocol"

// GetStatus returns the backlog and this term's progress.
func (m *Manager) GetStatus() *protocol.RepairStatus {
	status := m.config.Counter.GetBacklog()
	status.CopiedCount, status.CopiedBytes = m.copiedCount.Load(), m.copiedBytes.Load()
	status.FailedCopyCount = m.failedCopyCount.Load()
	if status.IsRebalancing {
		status.RebalanceRemainingCount = uint64(max(m.rebalanceRemaining.Load(), 0))
	}
	return status
}

// GetBacklog returns the part of the status that any coordinator knows. It scans nothing.
func (c *Counter) GetBacklog() *protocol.RepairStatus {
	settings, damagedCount := c.Store.GetRepairSettings(), c.Store.CountDamaged()
	status := &protocol.RepairStatus{
		UnderReplicatedCount: c.countUnderReplicated(),
		BacklogCount:         damagedCount,
		DamagedCount:         damagedCount,
		VolumeBytesPerSecond: getVolumeBytesPerSecond(settings),
		IsRebalancing:        settings.IsRebalancing,
	}
	for _, volume := range c.Liveness.GetSnapshot().Volumes {
		if volume.State != protocol.VolumeState_VOLUME_ACTIVE {
			status.BacklogCount += c.Store.GetReplicaCount(volume.VolumeId)
		}
	}
	return status
}

package repair

import (
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetStatus returns the backlog and this term's progress.
func (m *Manager) GetStatus() *protocol.RepairStatus {
	status := GetBacklog(m.config.Store, m.config.Liveness.GetSnapshot())
	status.CopiedCount, status.CopiedBytes = m.copiedCount.Load(), m.copiedBytes.Load()
	status.FailedCopyCount = m.failedCopyCount.Load()
	if status.IsRebalancing {
		status.RebalanceRemainingCount = uint64(max(m.rebalanceRemaining.Load(), 0))
	}
	return status
}

// GetBacklog returns the part of the status that any coordinator knows. It reads the state machine's per-volume
// counters and scans nothing.
func GetBacklog(store *metadata.Store, volumes *liveness.Snapshot) *protocol.RepairStatus {
	settings, damagedCount := store.GetRepairSettings(), store.CountDamaged()
	status := &protocol.RepairStatus{
		UnderReplicatedCount: damagedCount,
		BacklogCount:         damagedCount,
		DamagedCount:         damagedCount,
		VolumeBytesPerSecond: getVolumeBytesPerSecond(settings),
		IsRebalancing:        settings.IsRebalancing,
	}
	var totalReplicaCount uint64
	for _, volume := range volumes.Volumes {
		replicaCount := store.GetReplicaCount(volume.VolumeId)
		totalReplicaCount += replicaCount
		if !volume.IsServing {
			status.UnderReplicatedCount += replicaCount
		}
		if volume.State != protocol.VolumeState_VOLUME_ACTIVE {
			status.BacklogCount += replicaCount
		}
	}
	// The counters are not read atomically, so round up: the result must not be 0 while a replica is missing.
	chunkCount := (totalReplicaCount + protocol.ReplicaCount - 1) / protocol.ReplicaCount
	status.UnderReplicatedCount = min(status.UnderReplicatedCount, chunkCount)
	return status
}

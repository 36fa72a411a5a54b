package repair

import (
	"sync"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// massOutageTimeoutFactor is the number of lost timeouts for which the volumes of a mass outage are expected back.
const massOutageTimeoutFactor = 6

// volumeSet holds true for each of its volumes.
type volumeSet = map[protocol.VolumeID]bool

// selectOccupied returns the volumes that hold replicas and that isSelected accepts.
func selectOccupied(
	store *metadata.Store,
	volumes *liveness.Snapshot,
	isSelected func(*liveness.Volume) bool,
) volumeSet {
	ids := volumeSet{}
	for _, volume := range volumes.Volumes {
		if isSelected(volume) && store.GetReplicaCount(volume.VolumeId) > 0 {
			ids[volume.VolumeId] = true
		}
	}
	return ids
}

func isUnreadable(volume *liveness.Volume) bool {
	return !volume.IsServing
}

func isSubset(subset, superset volumeSet) bool {
	for id := range subset {
		if !superset[id] {
			return false
		}
	}
	return true
}

func countDomains(volumes *liveness.Snapshot, ids volumeSet) int {
	return volumes.CountDomains(func(volume *liveness.Volume) bool { return ids[volume.VolumeId] })
}

// isMassOutage reports whether more than 2 volumes and over a third of all are down (R22). Such an outage is likely to
// end with the disks intact, and copying everything would fill the remaining volumes. A volume that is not expected
// back does not count: one that is draining, replaced, or lost and already repaired. One that isOverdue accepts counts
// only for the total.
func isMassOutage(
	volumes *liveness.Snapshot, getReplicaCount func(protocol.VolumeID) uint64, isOverdue func(*liveness.Volume) bool,
) bool {
	totalCount, downCount := 0, 0
	for _, volume := range volumes.Volumes {
		isGone := volume.IsLost() && (volume.IsReplaced || getReplicaCount(volume.VolumeId) == 0)
		if isGone || volume.State == protocol.VolumeState_VOLUME_DRAINING {
			continue
		}
		if totalCount++; !volume.IsLive && !isOverdue(volume) {
			downCount++
		}
	}
	return exceedsOutageLimit(downCount, totalCount)
}

// newOverdueCheck returns a predicate for the lost volumes whose repair no mass outage defers any longer: they have
// been down for massOutageTimeoutFactor lost timeouts, and the repair fits.
func (c *Counter) newOverdueCheck(volumes *liveness.Snapshot) func(*liveness.Volume) bool {
	timeout := massOutageTimeoutFactor * c.Liveness.GetLostTimeout()
	canCompleteRepair := sync.OnceValue(c.GetCapacity(volumes).CanCompleteRepair)
	return func(volume *liveness.Volume) bool {
		return volume.IsLost() && !volume.IsInMaintenance() && c.Liveness.GetDownDuration(volume.VolumeId) >= timeout &&
			canCompleteRepair()
	}
}

func exceedsOutageLimit(downCount, totalCount int) bool {
	return downCount > 2 && 3*downCount > totalCount
}

// selectDeferred returns the lost volumes whose replicas are copied only for chunks with one readable replica (R22).
func (c *Counter) selectDeferred(volumes *liveness.Snapshot) volumeSet {
	isOverdue := c.newOverdueCheck(volumes)
	hasMassOutage := isMassOutage(volumes, c.Store.GetReplicaCount, isOverdue)
	return selectOccupied(c.Store, volumes, func(volume *liveness.Volume) bool {
		return volume.IsLost() && !volume.IsReplaced && (hasMassOutage && !isOverdue(volume) || volume.IsInMaintenance())
	})
}

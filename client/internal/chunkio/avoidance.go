package chunkio

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/protocol"
)

// avoidanceList indexes the suspected volumes of a volumeSet, so that a write does not visit every volume.
type avoidanceList struct {
	volumes *volumeSet
	// mutex serializes the replacement of volumeIDs, whose slices are immutable.
	mutex     sync.Mutex
	volumeIDs atomic.Pointer[[]protocol.VolumeID]
	// isSlow requires the mutex. It tells why a listed volume was last added.
	isSlow map[protocol.VolumeID]bool
}

func newAvoidanceList(volumes *volumeSet) *avoidanceList {
	list := &avoidanceList{volumes: volumes, isSlow: map[protocol.VolumeID]bool{}}
	list.volumeIDs.Store(new([]protocol.VolumeID))
	return list
}

// add lists a volume that was slow or has failed, for the duration of the suspicion that this starts.
func (l *avoidanceList) add(volumeID protocol.VolumeID, isSlow bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSlow[volumeID] = isSlow; isSlow {
		l.volumes.getHealth(volumeID).MarkSlow()
	} else {
		l.volumes.getHealth(volumeID).MarkSuspected()
	}
	l.volumeIDs.Store(new(mergeVolumeIDs(*l.volumeIDs.Load(), volumeID)))
}

// list returns the suspected volumes. The caller must not modify the result.
func (l *avoidanceList) list() []protocol.VolumeID {
	if volumeIDs := *l.volumeIDs.Load(); !slices.ContainsFunc(volumeIDs, l.isObsolete) {
		return volumeIDs
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	volumeIDs := slices.DeleteFunc(slices.Clone(*l.volumeIDs.Load()), l.isObsolete)
	l.volumeIDs.Store(&volumeIDs)
	return volumeIDs
}

// selectSlow returns those of volumeIDs that were last added for being slow.
func (l *avoidanceList) selectSlow(volumeIDs []protocol.VolumeID) []protocol.VolumeID {
	if len(volumeIDs) == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(volumeIDs), func(id protocol.VolumeID) bool { return !l.isSlow[id] })
}

func (l *avoidanceList) isObsolete(volumeID protocol.VolumeID) bool {
	// The leader excludes a volume that is not live by itself.
	return !l.volumes.router.GetVolumes().Routes[volumeID].GetIsLive() || !l.volumes.getHealth(volumeID).IsSuspected()
}

// mergeVolumeIDs returns the union of volumeIDs, which it does not modify, and additions.
func mergeVolumeIDs(volumeIDs []protocol.VolumeID, additions ...protocol.VolumeID) []protocol.VolumeID {
	for _, addition := range additions {
		if !slices.Contains(volumeIDs, addition) {
			volumeIDs = append(slices.Clip(volumeIDs), addition)
		}
	}
	return volumeIDs
}

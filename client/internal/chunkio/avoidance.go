package chunkio

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// A volume is avoided for minAvoidance plus avoidanceFactor times as long as it has been failing, up to
// writeSuspicionDuration. Every avoided second is a second's share of replicas that it never receives, so an isolated
// slow sync must cost little (journal/write-avoidance.md).
const (
	minAvoidance    = 100 * time.Millisecond
	avoidanceFactor = 2
	// maxFailureGap is the time without a failure that ends a failurePeriod.
	maxFailureGap = 2 * writeSuspicionDuration
)

// failurePeriod spans a volume's recent failed or slow votes.
type failurePeriod struct {
	firstTime, lastTime time.Time
}

// recordFailure returns for how long to avoid the volume.
func (p *failurePeriod) recordFailure() time.Duration {
	now := time.Now()
	if now.Sub(p.lastTime) > maxFailureGap {
		p.firstTime = now
	}
	p.lastTime = now
	return minAvoidance + avoidanceFactor*now.Sub(p.firstTime)
}

// avoidanceList indexes the suspected volumes of a volumeSet, so that a write does not visit every volume.
type avoidanceList struct {
	volumes *volumeSet
	// mutex guards failures, and serializes the replacement of volumeIDs, whose slices are immutable.
	mutex     sync.Mutex
	failures  map[protocol.VolumeID]failurePeriod
	volumeIDs atomic.Pointer[[]protocol.VolumeID]
}

func newAvoidanceList(volumes *volumeSet) *avoidanceList {
	list := &avoidanceList{volumes: volumes, failures: map[protocol.VolumeID]failurePeriod{}}
	list.volumeIDs.Store(new([]protocol.VolumeID))
	return list
}

// add suspects a volume.
func (l *avoidanceList) add(volumeID protocol.VolumeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	period := l.failures[volumeID]
	l.volumes.getHealth(volumeID).SuspectFor(period.recordFailure())
	l.failures[volumeID] = period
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

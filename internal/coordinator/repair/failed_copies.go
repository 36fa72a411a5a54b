package repair

import (
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// maxDestinationCount bounds the volumes on which one pass tries a copy, because its sources may be at fault.
	maxDestinationCount = 4
	// A copy that has failed on failedDomainVolumeCount volumes of a failure domain tries the other domains first.
	failedDomainVolumeCount = 2
	// suspicionDuration is how long copies avoid a volume that has failed one that another volume then made. Copies
	// that wait for a silent destination would otherwise fill the pipeline.
	suspicionDuration = time.Minute
)

// suspicion also ends when its volume restarts.
type suspicion struct {
	epoch   uint64
	endTime time.Time
}

// suspicionScope is the set of copies that avoid a suspected volume.
type suspicionScope int

const (
	scopeAllCopies suspicionScope = iota
	// scopeSingleSourceCopies is the scope of a failed copy that had one source. A slow source fails such copies on every
	// destination, and the copies with several sources could then no longer distinguish a slow destination.
	scopeSingleSourceCopies
)

type suspicionKey struct {
	volumeID protocol.VolumeID
	scope    suspicionScope
}

func (m *Manager) suspectDestinations(volumes *liveness.Snapshot, scope suspicionScope, ids ...protocol.VolumeID) {
	for _, id := range ids {
		m.suspicions.Store(suspicionKey{volumeID: id, scope: scope},
			suspicion{epoch: volumes.GetVolume(id).Epoch, endTime: time.Now().Add(suspicionDuration)})
	}
}

// isSuspected reports whether volume has a current suspicion in scope or in scopeAllCopies.
func (m *Manager) isSuspected(volume *liveness.Volume, scope suspicionScope) bool {
	value, _ := m.suspicions.Load(suspicionKey{volumeID: volume.VolumeId, scope: scope})
	last, isKnown := value.(suspicion)
	return isKnown && last.epoch == volume.Epoch && time.Now().Before(last.endTime) ||
		scope != scopeAllCopies && m.isSuspected(volume, scopeAllCopies)
}

// getFailureTier ranks the volume id as a destination for task by the copies that have failed.
func (m *Manager) getFailureTier(task chunkTask, id protocol.VolumeID) liveness.Tier {
	volume, domainFailureCount := task.volumes.GetVolume(id), 0
	for _, failedID := range task.failedIDs {
		if volume.SharesFailureDomain(task.volumes.GetVolume(failedID)) {
			domainFailureCount++
		}
	}
	switch {
	case slices.Contains(task.failedIDs, id):
		return liveness.TierExcluded
	case m.isSuspected(volume, task.suspicionScope):
		return liveness.TierFailed
	case domainFailureCount >= failedDomainVolumeCount:
		return liveness.TierFailedDomain
	default:
		return liveness.TierPreferred
	}
}

// mayExtendCopy reports whether the copy of step to destinationID may exceed protocol.CopyTimeout. It may if no
// unsuspected volume can take it instead, or if it has failed elsewhere, because its sources may then be the slow side.
func (m *Manager) mayExtendCopy(task chunkTask, step move, destinationID protocol.VolumeID) bool {
	if task.isLastResort || len(task.failedIDs) > 0 {
		return true
	}
	step.getTier = func(id protocol.VolumeID) liveness.Tier {
		if id == destinationID {
			return liveness.TierFailed
		}
		return m.getFailureTier(task, id)
	}
	other := selectDestination(m.config.Liveness.GetSnapshot(), task.owner, task.chunk, step)
	return other == nil || other.VolumeId == destinationID || m.isSuspected(other, task.suspicionScope)
}

package txn

import (
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A request that has been retried failedDomainRetryCount times gives up each failure domain in which its client has
// failed on failedDomainVolumeCount volumes. It would otherwise try a whole unreachable rack one volume at a time.
const (
	failedDomainRetryCount  = 3
	failedDomainVolumeCount = 2
)

// avoidance interprets the volumes that a client avoids.
type avoidance struct {
	request *protocol.BeginRequest
	volumes *liveness.Snapshot
}

func (a avoidance) getTier(id protocol.VolumeID) liveness.Tier {
	switch {
	case a.hasFailed(id):
		return liveness.TierFailed
	case a.request.RetryCount >= failedDomainRetryCount && a.countInDomain(id, a.hasFailed) >= failedDomainVolumeCount:
		return liveness.TierFailedDomain
	case a.isAvoided(id):
		return liveness.TierSlow
	default:
		return liveness.TierPreferred
	}
}

func (a avoidance) isAvoided(id protocol.VolumeID) bool {
	return slices.Contains(a.request.AvoidedVolumeIds, id)
}

func (a avoidance) hasFailed(id protocol.VolumeID) bool {
	return a.isAvoided(id) && !slices.Contains(a.request.SlowVolumeIds, id)
}

// countInDomain returns the number of avoided volumes in the domain of id that isCounted accepts.
func (a avoidance) countInDomain(id protocol.VolumeID, isCounted func(protocol.VolumeID) bool) int {
	domains, count := a.volumes.Domains, 0
	for _, avoidedID := range a.request.AvoidedVolumeIds {
		if domains.GetDomainID(avoidedID) == domains.GetDomainID(id) && isCounted(avoidedID) {
			count++
		}
	}
	return count
}

// listIrreplaceable returns those of selectedIDs that are in a domain where the client already avoids a volume, if too
// few other domains remain. Abandoning one of them for being slow would only lead to another that is as slow.
func (a avoidance) listIrreplaceable(selectedIDs []protocol.VolumeID) (ids []protocol.VolumeID) {
	for _, id := range selectedIDs {
		if a.countInDomain(id, a.isAvoided) > 0 {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	avoidedDomainIDs := map[protocol.VolumeID]bool{}
	for _, id := range a.request.AvoidedVolumeIds {
		avoidedDomainIDs[a.volumes.Domains.GetDomainID(id)] = true
	}
	otherCount := a.volumes.CountDomains(func(volume *liveness.Volume) bool {
		return volume.IsWritable && !avoidedDomainIDs[a.volumes.Domains.GetDomainID(volume.VolumeId)]
	})
	if placement.CanSeparate(a.request.Write.GetLayout(), otherCount) {
		return nil
	}
	// A domain with two of the selected volumes is not needed for either.
	return slices.DeleteFunc(ids, func(id protocol.VolumeID) bool {
		otherIDs := slices.DeleteFunc(
			slices.Clone(selectedIDs),
			func(other protocol.VolumeID) bool { return other == id },
		)
		return a.volumes.Domains.CountSpanned(otherIDs) == a.volumes.Domains.CountSpanned(selectedIDs)
	})
}

package repair

import (
	"math/rand/v2"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// move replaces one replica of a chunk.
type move struct {
	replica *protocol.Replica
	// destinationID is 0 if the highest-ranked writable volume should receive the copy.
	destinationID protocol.VolumeID
	// avoidsOwnVolume prefers the next-ranked volume to that of replica, if that costs no failure domain.
	avoidsOwnVolume bool
	// isDamaged means that replica is unreadable even if its volume serves reads.
	isDamaged bool
	// isUrgent means that the chunk has at most one readable replica that is not damaged.
	isUrgent bool
	// mustGainDomain excludes the destinations with which the chunk would be spread no better over the failure domains.
	mustGainDomain bool
	// mustLeaveMaintenance excludes the destinations that are in maintenance.
	mustLeaveMaintenance bool
	// isMissing, if not nil, adds the unreachable volumes to those that do not serve reads.
	isMissing func(*liveness.Volume) bool
	// getTier, if not nil, demotes or excludes destinations.
	getTier func(protocol.VolumeID) liveness.Tier
}

func (m move) getDestinationTier(id protocol.VolumeID) liveness.Tier {
	tier := liveness.TierPreferred
	if m.avoidsOwnVolume && id == m.replica.VolumeId {
		tier = liveness.TierSaturated
	}
	if m.getTier != nil {
		tier = max(tier, m.getTier(id))
	}
	return tier
}

// planner returns the moves that a chunk needs. The first that is possible is made, and then it is asked again.
type planner func(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move

// planEvacuation moves every replica whose volume isEvacuated accepts.
func planEvacuation(isEvacuated func(protocol.VolumeID) bool) planner {
	return func(_ *liveness.Snapshot, _ *protocol.Owner, chunk *protocol.Chunk) []move {
		var moves []move
		for _, replica := range chunk.Replicas {
			if isEvacuated(replica.VolumeId) {
				moves = append(moves, move{replica: replica})
			}
		}
		return moves
	}
}

// isDownAndInactive reports whether a volume's replicas are both unreadable and due to be replaced.
func isDownAndInactive(volume *liveness.Volume) bool {
	return !volume.IsServing && !volume.IsActive()
}

// planSecondCopy gives a chunk with one readable replica a second one.
func planSecondCopy(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move {
	return planUpToMargin(0, isDownAndInactive)(volumes, owner, chunk)
}

// planUpToMargin moves the replicas on the volumes that isDue accepts, while a chunk has at most margin.
func planUpToMargin(margin protocol.Margin, isDue func(*liveness.Volume) bool) planner {
	return func(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move {
		isServed := func(replica *protocol.Replica) bool { return volumes.GetVolume(replica.VolumeId).IsServing }
		if chunk.ComputeMargin(isServed) > margin {
			return nil
		}
		return planEvacuation(func(id protocol.VolumeID) bool { return isDue(volumes.GetVolume(id)) })(volumes, owner, chunk)
	}
}

// planSeparation moves a replica out of a failure domain that has several, if the chunk gains a domain (R21), and a
// fragment out of one above the domain limit, if that evens the stripe out. A chunk with a replica on a volume
// that is not active is left to the job for that volume.
func planSeparation(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move {
	ids, limit := listVolumeIDs(chunk), 1
	if chunk.Stripe != nil {
		limit = volumes.Domains.GetSeparationLimit(chunk.GetLayout())
	}
	var moves []move
	for _, replica := range slices.Backward(chunk.Replicas) {
		volume, step := volumes.GetVolume(replica.VolumeId), move{replica: replica, mustGainDomain: true}
		if !volume.IsActive() {
			return nil
		}
		switch sharesDomain := volumes.Domains.CountInDomainOf(replica.VolumeId, ids) > limit; {
		case !sharesDomain || selectByRank(volumes, owner, chunk, step) == 0:
		case volume.IsServing:
			moves = append(moves, step)
		default:
			moves = slices.Insert(moves, 0, step)
		}
	}
	return moves
}

// planReplacement moves the replica damaged while the chunk still has it.
func planReplacement(damaged *protocol.Replica, avoidsOwnVolume, isUrgent bool) planner {
	return func(_ *liveness.Snapshot, _ *protocol.Owner, chunk *protocol.Chunk) []move {
		if !slices.ContainsFunc(chunk.Replicas, damaged.EqualVT) {
			return nil
		}
		return []move{{replica: damaged, avoidsOwnVolume: avoidsOwnVolume, isDamaged: true, isUrgent: isUrgent}}
	}
}

// selectDestination returns the volume that can receive the copy of step now, or nil. It may be the volume of the
// replaced replica, which is how a cluster of exactly 3 volumes repairs damage.
func selectDestination(
	volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk, step move,
) *liveness.Volume {
	id := step.destinationID
	if id == 0 {
		id = selectByRank(volumes, owner, chunk, step)
	} else if step.getDestinationTier(id) >= liveness.TierFailed {
		return nil
	}
	if !canCopyTo(volumes, chunk, step, id) {
		return nil
	}
	return volumes.GetVolume(id)
}

// canCopyTo reports whether the volume destinationID is writable, and R21 and R26 allow it to take the copy of step.
func canCopyTo(volumes *liveness.Snapshot, chunk *protocol.Chunk, step move, destinationID protocol.VolumeID) bool {
	destination, sizeBytes := volumes.GetVolume(destinationID), int64(chunk.EstimateShardBytes())
	hasSpace := destination.Space.CanStore(sizeBytes, protocol.CopyFullnessLimit) ||
		destination.Space.CanStore(sizeBytes, protocol.UrgentCopyFullnessLimit) &&
			mayFillVolume(volumes, chunk, step, destinationID)
	ids := placement.GetChunkVolumes(chunk)
	if !isAllowedInMaintenance(volumes, chunk, step, destinationID) {
		return false
	}
	return destination.IsWritable && hasSpace && volumes.Domains.AllowsCopy(ids, step.replica.VolumeId, destinationID) &&
		(!step.mustGainDomain || volumes.Domains.CompareSpread(ids, step.replica.VolumeId, destinationID) > 0)
}

// isAllowedInMaintenance reports whether chunk keeps a readable replica outside maintenance after the copy of step to
// destinationID, or may do without one. Nothing would move such a chunk before its volumes stop.
func isAllowedInMaintenance(
	volumes *liveness.Snapshot, chunk *protocol.Chunk, step move, destinationID protocol.VolumeID,
) bool {
	after := placement.ReplaceVolume(placement.GetChunkVolumes(chunk), step.replica.VolumeId, destinationID)
	if !volumes.GetVolume(destinationID).IsInMaintenance() {
		return true
	}
	isReplaced := func(id protocol.VolumeID) bool { return id == step.replica.VolumeId }
	isDown := func(id protocol.VolumeID) bool {
		volume := volumes.GetVolume(id)
		return !volume.IsServing || step.isMissing != nil && step.isMissing(volume)
	}
	outsideCount := volumes.CountServingOutsideMaintenance(slices.DeleteFunc(after.List(), isDown))
	if after.Layout.ComputeMargin(outsideCount).IsReadable() {
		return true
	}
	switch replaced := volumes.GetVolume(step.replica.VolumeId); {
	case step.mustGainDomain || step.mustLeaveMaintenance || step.destinationID != 0:
		return false
	case replaced.IsInMaintenance():
		return true
	case replaced.State == protocol.VolumeState_VOLUME_DRAINING && replaced.IsServing && !step.isDamaged:
		return false
	default:
		isUrgent := step.isUrgent || slices.ContainsFunc(slices.DeleteFunc(listVolumeIDs(chunk), isReplaced), isDown)
		return isUrgent || !volumes.HasSpaceOutsideMaintenance(chunk.EstimateShardBytes())
	}
}

// mayFillVolume reports whether the copy of step may use all free space of the volume destinationID: it copies the
// last readable replica, or it replaces a replica on that volume and so takes no space for long.
func mayFillVolume(volumes *liveness.Snapshot, chunk *protocol.Chunk, step move, destinationID protocol.VolumeID) bool {
	margin := chunk.ComputeMargin(func(replica *protocol.Replica) bool {
		return volumes.GetVolume(replica.VolumeId).IsServing && (!step.isDamaged || !replica.EqualVT(step.replica))
	})
	return margin.IsCritical() || destinationID == step.replica.VolumeId
}

// selectByRank returns the highest-ranked volume that can take the copy of step, or 0.
func selectByRank(
	volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk, step move,
) protocol.VolumeID {
	isOwn := func(id protocol.VolumeID) bool { return id == step.replica.VolumeId }
	keptIDs := slices.DeleteFunc(listVolumeIDs(chunk), isOwn)
	selected := volumes.SelectForCopy(owner, chunk.GetLayout(), keptIDs, func(id protocol.VolumeID) liveness.Tier {
		if !canCopyTo(volumes, chunk, step, id) {
			return liveness.TierExcluded
		}
		return step.getDestinationTier(id)
	})
	if len(selected) == 0 {
		return 0
	}
	return selected[0]
}

// listSources returns those of replicas that are readable in random order, which spreads the reads. replaced, which may
// be nil, comes last: it is damaged, or its volume would have to send every copy of a drain.
func listSources(
	volumes *liveness.Snapshot, replicas []*protocol.Replica, replaced *protocol.Replica,
) []*protocol.CopySource {
	var sources, lastSources []*protocol.CopySource
	for _, index := range rand.Perm(len(replicas)) {
		replica := replicas[index]
		volume := volumes.GetVolume(replica.VolumeId)
		if !volume.IsServing {
			continue
		}
		source := &protocol.CopySource{Address: volume.Address, Replica: replica}
		if replica.EqualVT(replaced) {
			lastSources = append(lastSources, source)
		} else {
			sources = append(sources, source)
		}
	}
	return append(sources, lastSources...)
}

func listVolumeIDs(chunk *protocol.Chunk) []protocol.VolumeID {
	ids := placement.GetChunkVolumes(chunk)
	return ids.List()
}

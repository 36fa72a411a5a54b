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
	return !volume.IsServing && volume.State != protocol.VolumeState_VOLUME_ACTIVE
}

// planSecondCopy gives a chunk with one readable replica a second one.
func planSecondCopy(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move {
	if len(listSources(volumes, chunk, nil)) > 1 {
		return nil
	}
	isDue := func(id protocol.VolumeID) bool { return isDownAndInactive(volumes.GetVolume(id)) }
	return planEvacuation(isDue)(volumes, owner, chunk)
}

// planSeparation moves a replica out of a failure domain that has several, if the chunk gains a domain (R21). A chunk
// with a replica on a volume that is not active is left to the job for that volume.
func planSeparation(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move {
	ids := placement.GetChunkVolumes(chunk)
	var moves []move
	for _, replica := range slices.Backward(chunk.Replicas) {
		volume, step := volumes.GetVolume(replica.VolumeId), move{replica: replica}
		if volume.State != protocol.VolumeState_VOLUME_ACTIVE {
			return nil
		}
		step.destinationID = selectByRank(volumes, owner, chunk, step)
		after := placement.ReplaceVolume(ids, replica.VolumeId, step.destinationID)
		switch {
		case step.destinationID == 0 || volumes.Domains.CountSpanned(after[:]) <= volumes.Domains.CountSpanned(ids[:]):
		case volume.IsServing:
			moves = append(moves, step)
		default:
			moves = slices.Insert(moves, 0, step)
		}
	}
	return moves
}

// planReplacement moves the replica damaged while the chunk still has it.
func planReplacement(damaged *protocol.Replica, avoidsOwnVolume bool) planner {
	return func(_ *liveness.Snapshot, _ *protocol.Owner, chunk *protocol.Chunk) []move {
		if !slices.ContainsFunc(chunk.Replicas, damaged.EqualVT) {
			return nil
		}
		return []move{{replica: damaged, avoidsOwnVolume: avoidsOwnVolume}}
	}
}

// planRebalance moves the replicas that are not on the key's 3 highest-ranked active volumes. It ignores liveness, so
// a flap moves nothing.
func planRebalance(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move {
	isActive := func(id protocol.VolumeID) bool {
		return volumes.GetVolume(id).State == protocol.VolumeState_VOLUME_ACTIVE
	}
	missingIDs := volumes.Placement.Select(owner.Bucket, owner.Key, protocol.ReplicaCount, nil, isActive)
	// takeMissing removes and returns the first volume of missingIDs that matches, or 0.
	takeMissing := func(matches func(protocol.VolumeID) bool) protocol.VolumeID {
		index := slices.IndexFunc(missingIDs, matches)
		if index < 0 {
			return 0
		}
		id := missingIDs[index]
		missingIDs = slices.Delete(missingIDs, index, index+1)
		return id
	}
	var moves []move
	for _, replica := range chunk.Replicas {
		if takeMissing(func(id protocol.VolumeID) bool { return id == replica.VolumeId }) == 0 {
			moves = append(moves, move{replica: replica})
		}
	}
	// A replica stays in its failure domain if it can, so that no domain holds two replicas between two moves.
	for index := range moves {
		origin := volumes.GetVolume(moves[index].replica.VolumeId)
		moves[index].destinationID = takeMissing(func(id protocol.VolumeID) bool {
			return origin.SharesFailureDomain(volumes.GetVolume(id))
		})
	}
	for index := range moves {
		if moves[index].destinationID == 0 {
			moves[index].destinationID = takeMissing(func(protocol.VolumeID) bool { return true })
		}
	}
	return slices.DeleteFunc(moves, func(candidate move) bool { return candidate.destinationID == 0 })
}

// selectDestination returns the volume that can receive the copy of step now, or nil. It may be the volume of the
// replaced replica, which is how a cluster of exactly 3 volumes repairs damage.
func selectDestination(
	volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk, step move,
) *liveness.Volume {
	id := step.destinationID
	if id == 0 {
		id = selectByRank(volumes, owner, chunk, step)
	}
	if !canCopyTo(volumes, chunk, step.replica, id) {
		return nil
	}
	return volumes.GetVolume(id)
}

// canCopyTo reports whether the volume destinationID is writable, and R21 allows it to replace replaced.
func canCopyTo(
	volumes *liveness.Snapshot, chunk *protocol.Chunk, replaced *protocol.Replica, destinationID protocol.VolumeID,
) bool {
	return volumes.GetVolume(destinationID).IsWritable &&
		volumes.Domains.AllowsCopy(placement.GetChunkVolumes(chunk), replaced.VolumeId, destinationID)
}

// selectByRank returns the highest-ranked volume that can take the copy of step, or 0.
func selectByRank(
	volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk, step move,
) protocol.VolumeID {
	isOwn := func(id protocol.VolumeID) bool { return id == step.replica.VolumeId }
	keptIDs := slices.DeleteFunc(listVolumeIDs(chunk), isOwn)
	selected := volumes.SelectWritable(owner, keptIDs, func(id protocol.VolumeID) liveness.Tier {
		switch {
		case !canCopyTo(volumes, chunk, step.replica, id):
			return liveness.TierExcluded
		case step.avoidsOwnVolume && isOwn(id):
			return liveness.TierSaturated
		default:
			return liveness.TierPreferred
		}
	})
	if len(selected) == 0 {
		return 0
	}
	return selected[0]
}

// listSources returns the readable replicas of chunk in random order, which spreads the reads. replaced, which may be
// nil, comes last: it is damaged, or its volume would have to send every copy of a drain.
func listSources(volumes *liveness.Snapshot, chunk *protocol.Chunk, replaced *protocol.Replica) []*protocol.CopySource {
	var sources, lastSources []*protocol.CopySource
	for _, index := range rand.Perm(len(chunk.Replicas)) {
		replica := chunk.Replicas[index]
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
	return ids[:]
}

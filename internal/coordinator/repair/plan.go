package repair

import (
	"math/rand/v2"
	"slices"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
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

// planner returns the moves that a chunk still needs, in order. It is a pure function.
type planner func(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk) []move

// planEvacuation moves every replica whose volume is in state.
func planEvacuation(state protocol.VolumeState) planner {
	return func(volumes *liveness.Snapshot, _ *protocol.Owner, chunk *protocol.Chunk) []move {
		var moves []move
		for _, replica := range chunk.Replicas {
			if volumes.GetVolume(replica.VolumeId).State == state {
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
func planSecondCopy(volumes *liveness.Snapshot, _ *protocol.Owner, chunk *protocol.Chunk) []move {
	index := slices.IndexFunc(chunk.Replicas, func(replica *protocol.Replica) bool {
		return isDownAndInactive(volumes.GetVolume(replica.VolumeId))
	})
	if index < 0 || len(listSources(volumes, chunk, nil)) > 1 {
		return nil
	}
	return []move{{replica: chunk.Replicas[index]}}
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
	missingIDs := volumes.Placement.Select(owner.Bucket, owner.Key, protocol.ReplicaCount, nil, func(id protocol.VolumeID) bool {
		return volumes.GetVolume(id).State == protocol.VolumeState_VOLUME_ACTIVE
	})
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
		moves[index].destinationID = takeMissing(func(id protocol.VolumeID) bool { return origin.SharesFailureDomain(volumes.GetVolume(id)) })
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
func selectDestination(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk, step move) *liveness.Volume {
	id := step.destinationID
	if id == 0 {
		id = selectByRank(volumes, owner, chunk, step)
	}
	if destination := volumes.GetVolume(id); destination.IsWritable {
		return destination
	}
	return nil
}

// selectByRank returns the highest-ranked writable volume for step, or 0.
func selectByRank(volumes *liveness.Snapshot, owner *protocol.Owner, chunk *protocol.Chunk, step move) protocol.VolumeID {
	isOwn := func(id protocol.VolumeID) bool { return id == step.replica.VolumeId }
	var keptIDs []protocol.VolumeID
	for _, replica := range chunk.Replicas {
		if !isOwn(replica.VolumeId) {
			keptIDs = append(keptIDs, replica.VolumeId)
		}
	}
	best := volumes.SelectWritable(owner, 1, keptIDs, nil)
	if len(best) == 0 {
		return 0
	}
	if step.avoidsOwnVolume && isOwn(best[0]) {
		next := volumes.SelectWritable(owner, 1, keptIDs, isOwn)
		if volumes.CountSharedDomains(slices.Concat(next, keptIDs)) <= volumes.CountSharedDomains(slices.Concat(best, keptIDs)) {
			return next[0]
		}
	}
	return best[0]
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
	ids := make([]protocol.VolumeID, len(chunk.Replicas))
	for index, replica := range chunk.Replicas {
		ids[index] = replica.VolumeId
	}
	return ids
}

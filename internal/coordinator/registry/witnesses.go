package registry

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	smallWitnessCount    = 3
	fullWitnessCount     = 5
	maxWitnessCount      = 12
	witnessCheckInterval = 250 * time.Millisecond
	witnessChangeTimeout = 5 * time.Second
)

// witnessRank orders the candidates of equally used failure domains, best first.
type witnessRank int

const (
	rankLiveWitness witnessRank = iota
	// rankDownWitness precedes rankNewWitness, so that a flap does not change the set.
	rankDownWitness
	rankNewWitness
	// rankSlowWitness stays only if no other volume gives the same spread.
	rankSlowWitness
)

type witnessCandidate struct {
	volume *liveness.Volume
	rank   witnessRank
	// domainUseCount is the number of witnesses in the candidate's failure domain that were selected before it.
	domainUseCount int
}

// MaintainWitnesses keeps the logged witness set on healthy volumes. The volumes learn of a set before it is logged, so
// that a restore of earlier metadata finds and fences it.
func (r *Registry) MaintainWitnesses(ctx context.Context) {
	announcer := membershipAnnouncer{client: r.config.Client, announcements: map[protocol.VolumeID]announcement{}}
	// A recovery from the previous leader needs the end of its term.
	announcer.announceMembership(ctx, r.config.Liveness.GetSnapshot().Volumes, r.newMembership(nil))
	async.RunPeriodically(ctx, witnessCheckInterval, func() {
		current, volumes := r.config.Node.GetStatus().Witnesses, r.config.Liveness.GetSnapshot()
		for _, volume := range volumes.Volumes {
			// Its outage explains the failed enrollments, so they must not exclude the volume after its return.
			hasAddress := func(witness consensus.Witness) bool { return witness.Address == volume.Address }
			if !volume.IsLive && !volume.IsReplaced && !slices.ContainsFunc(current, hasAddress) {
				r.config.Node.ClearWitnessFailure(volume.Address)
			}
		}
		selected := selectWitnesses(current, volumes, r.config.Liveness.GetDownDuration, r.config.Node.GetWitnessFailure)
		announcer.announceMembership(ctx, volumes.Volumes, r.newMembership(selected))
		if selected == nil {
			return
		}
		changeContext, cancel := context.WithTimeout(ctx, witnessChangeTimeout)
		defer cancel()
		if err := r.config.Node.SetWitnesses(changeContext, selected); err == nil {
			r.config.Logger.Info("changed the witnesses", "witnesses", selected)
		} else if ctx.Err() == nil {
			r.config.Logger.Warn("witnesses were not changed", "error", err)
		}
	})
}

// GetAnnouncedAddress returns the address of a running volume that has not registered yet, or "". Without a leader the
// log cannot learn that a witness has moved. A refused clone has not registered either, so the original
// gets time to appear.
func GetAnnouncedAddress(store *metadata.Store, tracker *liveness.Tracker, id protocol.VolumeID) string {
	heartbeat := tracker.GetCurrentHeartbeat(id)
	// The witness set follows a registration only with the next change of the configuration.
	if heartbeat.GetEpoch() == 0 && tracker.IsSoleSender(id) ||
		heartbeat.GetAddress() == store.GetVolume(id).GetAddress() {
		return heartbeat.GetAddress()
	}
	return ""
}

// selectWitnesses returns the set that should replace current, or nil if current should stay. The set is spread as
// evenly over failure domains as possible, and otherwise keeps as much of current as possible.
func selectWitnesses(
	current []consensus.Witness, volumes *liveness.Snapshot, getDownDuration func(protocol.VolumeID) time.Duration,
	getFailure func(address string) (duration time.Duration, isFailing bool),
) []consensus.Witness {
	var candidates []*witnessCandidate
	for _, volume := range volumes.Volumes {
		isWitness := volume.IsActive() && slices.Contains(current, newWitness(volume))
		downDuration, isFailing := getFailure(volume.Address)
		if volume.HasUnlinkedFiles {
			continue // Its register may not survive a restart.
		}
		if isWitness && !volume.IsLive {
			downDuration, isFailing = max(downDuration, getDownDuration(volume.VolumeId)), true
		}
		switch {
		case isWitness && volume.SlowReason != "" && downDuration < protocol.WitnessDownTimeout:
			candidates = append(candidates, &witnessCandidate{volume: volume, rank: rankSlowWitness})
		case isWitness && !isFailing:
			candidates = append(candidates, &witnessCandidate{volume: volume, rank: rankLiveWitness})
		case isWitness && downDuration < protocol.WitnessDownTimeout:
			candidates = append(candidates, &witnessCandidate{volume: volume, rank: rankDownWitness})
		case volume.IsPreferred && !isFailing:
			candidates = append(candidates, &witnessCandidate{volume: volume, rank: rankNewWitness})
		}
	}
	ordered := orderWitnessCandidates(candidates)
	ordered = ordered[:getWitnessCount(ordered)]
	isNew := func(candidate *witnessCandidate) bool { return candidate.rank == rankNewWitness }
	if len(ordered) == len(current) && !slices.ContainsFunc(ordered, isNew) {
		return nil
	}
	var selected []consensus.Witness
	for _, candidate := range ordered {
		selected = append(selected, newWitness(candidate.volume))
	}
	return selected
}

// orderWitnessCandidates returns up to maxWitnessCount of candidates, which it consumes, so that each prefix is the
// best set of its size.
func orderWitnessCandidates(candidates []*witnessCandidate) (ordered []*witnessCandidate) {
	for len(candidates) > 0 && len(ordered) < maxWitnessCount {
		best := slices.MinFunc(candidates, func(a, b *witnessCandidate) int {
			return cmp.Or(cmp.Compare(a.domainUseCount, b.domainUseCount), cmp.Compare(a.rank, b.rank))
		})
		ordered = append(ordered, best)
		candidates = slices.DeleteFunc(candidates, func(candidate *witnessCandidate) bool { return candidate == best })
		for _, candidate := range candidates {
			if candidate.volume.SharesFailureDomain(best.volume) {
				candidate.domainUseCount++
			}
		}
	}
	return ordered
}

// getWitnessCount returns the length of the shortest prefix of ordered that keeps its majority after the loss of any
// failure domain and of one more volume (R17). If none does, a longer prefix would only cost more writes.
//
// Two majorities of an even set share 2 witnesses, so such a set also tolerates one with an old disk.
func getWitnessCount(ordered []*witnessCandidate) int {
	for _, minCount := range []int{fullWitnessCount + 1, fullWitnessCount} {
		for count := minCount; count <= len(ordered); count += 2 {
			// No domain has more witnesses than that of the last one.
			if lostCount := ordered[count-1].domainUseCount + 2; count-lostCount > count/2 {
				return count
			}
		}
	}
	// An even set must not cost the majority that an odd one keeps after the loss of a failure domain.
	allowsEvenCount := func(count int) bool {
		lostCount := ordered[count-1].domainUseCount + 1
		return count-lostCount > count/2 || lostCount == count
	}
	switch {
	case len(ordered) > fullWitnessCount && allowsEvenCount(fullWitnessCount+1):
		return fullWitnessCount + 1
	case len(ordered) >= fullWitnessCount:
		return fullWitnessCount
	case len(ordered) > smallWitnessCount && allowsEvenCount(smallWitnessCount+1):
		return smallWitnessCount + 1
	case len(ordered) >= smallWitnessCount:
		return smallWitnessCount
	default:
		return 0
	}
}

func newWitness(volume *liveness.Volume) consensus.Witness {
	return consensus.Witness{VolumeID: volume.VolumeId, Address: volume.Address}
}

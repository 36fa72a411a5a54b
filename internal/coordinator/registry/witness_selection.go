package registry

import (
	"cmp"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	smallWitnessCount = 3
	fullWitnessCount  = 5
	maxWitnessCount   = 12
)

// witnessRank orders the candidates of equally used failure domains and machines, best first.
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
	// domainUseCount is the number of witnesses in the candidate's failure domain that were selected before it, and
	// machineUseCount the number of those that are on its machine.
	domainUseCount, machineUseCount int
}

func (c *witnessCandidate) getMachine() string {
	return protocol.NewVolumeLocation(c.volume.FailureDomain, c.volume.Address).Machine
}

// selectWitnesses returns the set that should replace current, or nil if current should stay. The set is spread as
// evenly as possible over failure domains, then over the machines of each, and otherwise keeps as much of current as
// possible.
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
	isNew := func(candidate *witnessCandidate) bool { return candidate.rank == rankNewWitness }
	if len(candidates) == smallWitnessCount-1 && slices.ContainsFunc(candidates, isNew) {
		// The two are a majority of the smallest set, so a failed witness may complete it.
		if volume := findFailedWitness(current, volumes, candidates); volume != nil {
			candidates = append(candidates, &witnessCandidate{volume: volume, rank: rankDownWitness})
		}
	}
	ordered := orderWitnessCandidates(candidates)
	ordered = ordered[:getWitnessCount(ordered)]
	if len(ordered) == len(current) && !slices.ContainsFunc(ordered, isNew) {
		return nil
	}
	var selected []consensus.Witness
	for _, candidate := range ordered {
		selected = append(selected, newWitness(candidate.volume))
	}
	return selected
}

// findFailedWitness returns a volume of current whose address none of candidates has, or nil.
func findFailedWitness(
	current []consensus.Witness, volumes *liveness.Snapshot, candidates []*witnessCandidate,
) *liveness.Volume {
	for _, volume := range volumes.Volumes {
		hasAddress := func(candidate *witnessCandidate) bool { return candidate.volume.Address == volume.Address }
		isWitness := slices.Contains(current, newWitness(volume)) && !volume.IsReplaced
		if isWitness && !slices.ContainsFunc(candidates, hasAddress) {
			return volume
		}
	}
	return nil
}

// orderWitnessCandidates returns up to maxWitnessCount of candidates, which it consumes, so that each prefix is the
// best set of its size.
func orderWitnessCandidates(candidates []*witnessCandidate) (ordered []*witnessCandidate) {
	for len(candidates) > 0 && len(ordered) < maxWitnessCount {
		best := slices.MinFunc(candidates, func(a, b *witnessCandidate) int {
			return cmp.Or(cmp.Compare(a.domainUseCount, b.domainUseCount),
				cmp.Compare(a.machineUseCount, b.machineUseCount), cmp.Compare(a.rank, b.rank))
		})
		ordered = append(ordered, best)
		candidates = slices.DeleteFunc(candidates, func(candidate *witnessCandidate) bool { return candidate == best })
		for _, candidate := range candidates {
			if candidate.volume.SharesFailureDomain(best.volume) {
				candidate.domainUseCount++
				if candidate.getMachine() == best.getMachine() {
					candidate.machineUseCount++
				}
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

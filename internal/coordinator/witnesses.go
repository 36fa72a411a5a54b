package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	fullWitnessCount     = 5
	smallWitnessCount    = 3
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
)

type witnessCandidate struct {
	volume *liveness.Volume
	rank   witnessRank
	// domainUseCount is the number of selected witnesses in the candidate's failure domain.
	domainUseCount int
}

// maintainWitnesses keeps the logged witness set on healthy volumes.
func (l *leadership) maintainWitnesses(ctx context.Context) {
	async.RunPeriodically(ctx, witnessCheckInterval, func() {
		current := l.node.GetStatus().Witnesses
		selected := selectWitnesses(current, l.liveness.GetSnapshot(), l.liveness.GetDownDuration)
		if selected == nil {
			return
		}
		changeContext, cancel := context.WithTimeout(ctx, witnessChangeTimeout)
		defer cancel()
		if err := l.node.SetWitnesses(changeContext, selected); err == nil {
			l.config.Logger.Info("changed the witnesses", "witnesses", selected)
		} else if ctx.Err() == nil {
			l.config.Logger.Warn("witnesses were not changed", "error", err)
		}
	})
}

// selectWitnesses returns the set that should replace current, or nil if current should stay. The set is spread as
// evenly over failure domains as possible, and otherwise keeps as much of current as possible.
func selectWitnesses(
	current []consensus.Witness, volumes *liveness.Snapshot, getDownDuration func(protocol.VolumeID) time.Duration,
) []consensus.Witness {
	candidates := listWitnessCandidates(current, volumes, getDownDuration)
	count := fullWitnessCount
	if len(candidates) < fullWitnessCount {
		count = smallWitnessCount
	}
	if len(candidates) < count {
		return nil
	}
	var selected []consensus.Witness
	hasChanged := count != len(current)
	for range count {
		best := slices.MinFunc(candidates, func(a, b *witnessCandidate) int {
			return cmp.Or(cmp.Compare(a.domainUseCount, b.domainUseCount), cmp.Compare(a.rank, b.rank))
		})
		selected = append(selected, newWitness(best.volume))
		hasChanged = hasChanged || best.rank == rankNewWitness
		candidates = slices.DeleteFunc(candidates, func(candidate *witnessCandidate) bool { return candidate == best })
		for _, candidate := range candidates {
			if candidate.volume.SharesFailureDomain(best.volume) {
				candidate.domainUseCount++
			}
		}
	}
	if !hasChanged {
		return nil
	}
	return selected
}

func listWitnessCandidates(
	current []consensus.Witness, volumes *liveness.Snapshot, getDownDuration func(protocol.VolumeID) time.Duration,
) []*witnessCandidate {
	var candidates []*witnessCandidate
	for _, volume := range volumes.Volumes {
		isWitness := volume.State == protocol.VolumeState_VOLUME_ACTIVE && slices.Contains(current, newWitness(volume))
		switch {
		case isWitness && volume.IsLive:
			candidates = append(candidates, &witnessCandidate{volume: volume, rank: rankLiveWitness})
		case isWitness && getDownDuration(volume.VolumeId) < protocol.WitnessDownTimeout:
			candidates = append(candidates, &witnessCandidate{volume: volume, rank: rankDownWitness})
		case volume.IsPreferred:
			candidates = append(candidates, &witnessCandidate{volume: volume, rank: rankNewWitness})
		}
	}
	return candidates
}

func newWitness(volume *liveness.Volume) consensus.Witness {
	return consensus.Witness{VolumeID: volume.VolumeId, Address: volume.Address}
}

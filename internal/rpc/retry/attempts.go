package retry

import (
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

// repeatInterval is the least time between two attempts on one target.
const repeatInterval = 50 * time.Millisecond

type attempt struct {
	call rpc.Call
	// startTime is zero until the target is called.
	startTime time.Time
	isPending bool
	// failure is the target's last failure, and isRepeatable says that it was transient.
	failure      error
	isRepeatable bool
}

// attemptSet tracks the attempts of one HedgedCall, by target index.
type attemptSet struct {
	targets    []*Health
	attempts   []attempt
	firstIndex int
}

func newAttemptSet(targets []*Health, affinity uint64, storage []attempt) attemptSet {
	return attemptSet{
		targets: targets, attempts: storage[:len(targets)], firstIndex: int(affinity % uint64(len(targets))),
	}
}

// findUncalled returns the index of the best target that has not been called, or -1.
func (s attemptSet) findUncalled() int {
	bestIndex, bestRank, ranking := -1, RankSuspected+1, NewRanking(s.targets)
	for step := range s.targets {
		index := (s.firstIndex + step) % len(s.targets)
		if !s.attempts[index].startTime.IsZero() {
			continue
		}
		if rank := ranking.GetRank(s.targets[index]); rank == RankNear {
			return index
		} else if rank < bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	return bestIndex
}

// findHedgeTarget is findUncalled that falls back to the target whose transient failure is oldest. Without that, a call
// that the other targets refused during an election would wait for a paused one until its timeout.
func (s attemptSet) findHedgeTarget() int {
	if index := s.findUncalled(); index >= 0 {
		return index
	}
	oldestIndex, oldestTime := -1, time.Now().Add(-repeatInterval)
	for index, candidate := range s.attempts {
		if candidate.isRepeatable && candidate.startTime.Before(oldestTime) {
			oldestIndex, oldestTime = index, candidate.startTime
		}
	}
	return oldestIndex
}

func (s attemptSet) hasPending() bool {
	return slices.ContainsFunc(s.attempts, func(candidate attempt) bool { return candidate.isPending })
}

// postponeStart moves the start of an attempt to sendTime if that is later, and returns the start.
func (s attemptSet) postponeStart(index int, sendTime time.Time) time.Time {
	if sendTime.After(s.attempts[index].startTime) {
		s.attempts[index].startTime = sendTime
	}
	return s.attempts[index].startTime
}

// finish records the reply of a target and returns its latency.
func (s attemptSet) finish(index int) time.Duration {
	s.attempts[index].isPending = false
	return time.Since(s.attempts[index].startTime)
}

func (s attemptSet) recordFailure(index int, failure error, isPermanent bool) {
	s.attempts[index].failure, s.attempts[index].isRepeatable = failure, !isPermanent
	if !isPermanent {
		s.targets[index].MarkSuspected()
	}
}

func (s attemptSet) joinFailures() (joined error) {
	for _, candidate := range s.attempts {
		if candidate.failure != nil {
			joined = appendError(joined, candidate.failure)
		}
	}
	return joined
}

// areUnresponsive reports whether the target of every pending attempt is unresponsive. It probes all of them.
func (s attemptSet) areUnresponsive() bool {
	areAll := true
	for index, candidate := range s.attempts {
		if candidate.isPending && !s.targets[index].IsUnresponsive() {
			areAll = false
		}
	}
	return areAll
}

// areSilent reports whether every target has been called, and no pending one has answered a probe within duration.
func (s attemptSet) areSilent(duration time.Duration) bool {
	for index, candidate := range s.attempts {
		if candidate.startTime.IsZero() || candidate.isPending && !s.targets[index].isSilent(duration) {
			return false
		}
	}
	return true
}

// updateHealths suspects the targets that were called before the one whose reply was accepted, and are still pending,
// if the whole call has exceeded the hedge delay.
func (s attemptSet) updateHealths(acceptedIndex int, wasWithinHedgeDelay, isCallOverdue bool) {
	s.targets[acceptedIndex].RecordReply()
	if wasWithinHedgeDelay {
		s.targets[acceptedIndex].ClearSuspicion()
	}
	for index, candidate := range s.attempts {
		if isCallOverdue && candidate.isPending && candidate.startTime.Before(s.attempts[acceptedIndex].startTime) {
			s.targets[index].MarkSuspected()
		}
	}
}

func (s attemptSet) cancelPending() {
	for _, candidate := range s.attempts {
		if candidate.isPending {
			candidate.call.Cancel()
		}
	}
}

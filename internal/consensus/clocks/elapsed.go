package clocks

import (
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// maxUnconfirmedMillis is how far the leader's clock alone advances log time, and so the most that a jump of that clock
// takes from any duration. A leader that hears from no majority for this long steps down, so log time stands still
// only while no read is confirmed (R5).
const maxUnconfirmedMillis = int64(2 * protocol.CheckQuorumTimeout / time.Millisecond)

// Elapsed is the duration of a term at one instant, with the limit up to which it may be extrapolated.
type Elapsed struct {
	Millis                       int64
	monotonicMillis, limitMillis int64
}

// GetMillis returns the duration of the term when the leader's monotonic clock shows monotonicMillis.
func (e Elapsed) GetMillis(monotonicMillis int64) int64 {
	return max(e.Millis, min(e.Millis+monotonicMillis-e.monotonicMillis, e.limitMillis))
}

// AdvanceElapsed returns the current duration of the term, which never falls.
func (l *Leader) AdvanceElapsed(followerIDs []uint64) Elapsed {
	monotonicMillis := l.member.now.MonotonicMillis
	millis := l.elapsed.GetMillis(monotonicMillis)
	limits := []int64{millis + maxUnconfirmedMillis}
	for _, id := range followerIDs {
		limit := maxUnconfirmedMillis
		if s := l.samples[id]; s != nil {
			limit = s.elapsedLimitMillis
		}
		limits = append(limits, limit)
	}
	slices.Sort(limits)
	l.elapsed = Elapsed{millis, monotonicMillis, limits[(len(limits)-1)/2]}
	return l.elapsed
}

// computeElapsedLimit adds the time between two readings of a member to its limit. The excess of a step forward is
// discarded, so that it cannot confirm a later jump of another clock. previous may be nil.
func (l *Leader) computeElapsedLimit(previous, next *sample) int64 {
	limit := l.elapsed.limitMillis
	switch {
	case previous == nil:
	case next.UnixMillis == 0:
		limit = previous.elapsedLimitMillis + next.arrivalMillis - previous.arrivalMillis
	default:
		limit = previous.elapsedLimitMillis + max(next.UnixMillis-previous.UnixMillis, 0)
	}
	millis := l.elapsed.GetMillis(next.arrivalMillis)
	return interval{millis, millis + maxUnconfirmedMillis}.clamp(limit)
}

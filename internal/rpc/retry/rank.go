package retry

import (
	"slices"
	"time"
)

const (
	// A node is distant if its round trip exceeds twice the nearest one's plus distanceMargin.
	distanceMargin = 2 * time.Millisecond
	// A round trip is the minimum of the last roundTripSampleCount probes, which excludes handshakes and queues.
	roundTripSampleCount = 5
	roundTripInterval    = time.Second
)

// Rank orders the targets of a read, best first.
type Rank int

// The ranks. RankSlow is the leader's judgement (R22), and the others are this process's.
const (
	RankNear Rank = iota
	RankDistant
	RankSlow
	RankSuspected
)

// roundTripSamples is immutable.
type roundTripSamples struct {
	samples     [roundTripSampleCount]time.Duration
	sampleCount int
	// minimum is 0 until samples is full.
	minimum time.Duration
	// nextTime is when another probe is due.
	nextTime time.Time
}

// EnableRanking makes a new Health measure the node's round trip while reads use it, and consult isListedSlow.
func (h *Health) EnableRanking(isListedSlow func() bool) {
	h.isListedSlow = isListedSlow
	h.roundTrips.Store(&roundTripSamples{nextTime: time.Now().Add(roundTripInterval)})
}

// PreferWhileLocal makes the other targets of a read RankDistant while isLocal holds and the node is neither suspected
// nor slow. It follows EnableRanking.
func (h *Health) PreferWhileLocal(isLocal func() bool) {
	h.isLocal = isLocal
}

// recordRoundTrip is serialized by the single outstanding probe.
func (h *Health) recordRoundTrip(startTime time.Time, err error) {
	if h.isListedSlow == nil {
		return
	}
	next, now := *h.roundTrips.Load(), time.Now()
	if now.Before(next.nextTime) {
		return // The frequent probes of a suspicion would all meet the same queue.
	}
	if next.nextTime = now.Add(roundTripInterval); err == nil {
		next.samples[next.sampleCount%roundTripSampleCount] = max(now.Sub(startTime), 1)
		next.sampleCount++
		next.minimum = slices.Min(next.samples[:])
	}
	h.roundTrips.Store(&next)
}

// Ranking compares the targets of one read. Round trips show distant sites. Zones can be closer than distanceMargin,
// so they need PreferWhileLocal.
type Ranking struct {
	nearestRoundTrip time.Duration
	hasLocalTarget   bool
}

// NewRanking returns the ranking of targets, and starts the probes that are due.
func NewRanking(targets []*Health) (ranking Ranking) {
	now := time.Now()
	for _, target := range targets {
		roundTrips := target.roundTrips.Load()
		if roundTrips == nil {
			continue
		}
		if !now.Before(roundTrips.nextTime) {
			target.startProbe()
		}
		isNearer := ranking.nearestRoundTrip == 0 || roundTrips.minimum < ranking.nearestRoundTrip
		if roundTrips.minimum > 0 && isNearer && target.suspicionEnd.Load() == nil && !target.isListedSlow() {
			ranking.nearestRoundTrip = roundTrips.minimum
		}
		if target.isLocal != nil && !ranking.hasLocalTarget {
			ranking.hasLocalTarget = target.suspicionEnd.Load() == nil && target.isLocal() && !target.isListedSlow()
		}
	}
	return ranking
}

// GetRank returns the rank of one of the targets.
func (r Ranking) GetRank(target *Health) Rank {
	switch roundTrips := target.roundTrips.Load(); {
	case target.IsSuspected():
		return RankSuspected
	case roundTrips == nil:
		return RankNear
	case target.isListedSlow():
		return RankSlow
	case r.hasLocalTarget && target.isLocal != nil && target.isLocal():
		return RankNear
	case r.hasLocalTarget, roundTrips.minimum > 2*r.nearestRoundTrip+distanceMargin:
		return RankDistant
	default:
		return RankNear
	}
}

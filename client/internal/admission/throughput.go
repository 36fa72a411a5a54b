package admission

import (
	"math"
	"time"
)

const (
	sampleInterval     = 500 * time.Millisecond
	throughputHalfLife = 10 * time.Second
)

// throughputSample is immutable. Its rates are per second.
type throughputSample struct {
	time         time.Time
	servedCounts [kindCount]int64
	// peakRates are the decaying maxima of the throughput.
	peakRates [kindCount]float64
	// search is the zero value outside an overload.
	search scaleSearch
}

// newSample returns the successor of previous, which may be nil.
func newSample(previous *throughputSample, servedCounts [kindCount]int64, isOverloaded bool) *throughputSample {
	next := &throughputSample{time: time.Now(), servedCounts: servedCounts}
	if previous == nil {
		return next
	}
	var rates [kindCount]float64
	seconds := next.time.Sub(previous.time).Seconds()
	for kind := range kindCount {
		rates[kind] = float64(servedCounts[kind]-previous.servedCounts[kind]) / seconds
		next.peakRates[kind] = max(rates[kind], previous.peakRates[kind]*math.Exp2(-seconds/throughputHalfLife.Seconds()))
	}
	if isOverloaded {
		next.search = previous.search.advance(rates)
	}
	return next
}

// countServedWithin returns the number of requests that the cluster serves in horizon at its recent throughput.
func (s *throughputSample) countServedWithin(horizon time.Duration) float64 {
	return (s.peakRates[Read] + s.peakRates[Write]) * horizon.Seconds()
}

// scaleSearch finds the factor by which the limits of an overload must grow to keep the cluster busy. Without it, a
// horizon below the latency of an idle cluster would lower the throughput, hence the limit, and so sustain the refusals
// for ever.
type scaleSearch struct {
	doublingCount int
	wasDoubled    bool
	// isSettled is false for the first sample after a change, which counts requests that were admitted before it.
	isSettled bool
	// previousRates were measured before the last change.
	previousRates [kindCount]float64
}

func (s scaleSearch) getScale() float64 {
	return math.Ldexp(1, s.doublingCount)
}

// advance doubles the scale if it is 1 or if the throughput has followed its last change, and halves it otherwise.
func (s scaleSearch) advance(rates [kindCount]float64) scaleSearch {
	switch {
	case !s.isSettled:
		s.isSettled = true
		return s
	case s.doublingCount == 0 || s.hasFollowed(Read, rates[Read]) || s.hasFollowed(Write, rates[Write]):
		return scaleSearch{doublingCount: s.doublingCount + 1, wasDoubled: true, previousRates: rates}
	default:
		return scaleSearch{doublingCount: s.doublingCount - 1, previousRates: rates}
	}
}

// hasFollowed reports whether rate is nearer to having changed as the scale did than to being unchanged.
func (s scaleSearch) hasFollowed(kind Kind, rate float64) bool {
	if s.wasDoubled {
		return rate > s.previousRates[kind]*math.Sqrt2
	}
	return rate < s.previousRates[kind]/math.Sqrt2
}

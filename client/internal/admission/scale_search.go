package admission

import "math"

// maxDoublingCount keeps the scaled overloadWindow below burstWindow.
const maxDoublingCount = 3

// scaleSearch finds the factor by which the limits of an overload must grow to keep the cluster busy. Without it, a
// window below the latency of an idle cluster would lower the throughput, hence the limit, and so sustain the refusals
// for ever.
type scaleSearch struct {
	doublingCount int
	wasDoubled    bool
	// isWarmedUp is false for the first sample after a change, which counts requests that were admitted before it.
	isWarmedUp bool
	// previousRates were measured before the last change.
	previousRates [kindCount]float64
}

func (s scaleSearch) getScale() float64 {
	return math.Ldexp(1, s.doublingCount)
}

// advance doubles the scale if it is 1 or if the throughput has followed its last change, and halves it otherwise.
func (s scaleSearch) advance(rates [kindCount]float64, isDraining bool) scaleSearch {
	switch {
	case !s.isWarmedUp || isDraining:
		s.isWarmedUp = !isDraining
		return s
	case s.doublingCount == 0 || s.isProportionalToScale(Read, rates[Read]) ||
		s.isProportionalToScale(Write, rates[Write]):
		return scaleSearch{
			doublingCount: min(s.doublingCount+1, maxDoublingCount), wasDoubled: true, previousRates: rates,
		}
	default:
		return scaleSearch{doublingCount: s.doublingCount - 1, previousRates: rates}
	}
}

// isProportionalToScale reports whether rate is nearer to having changed as the scale did than to being unchanged.
func (s scaleSearch) isProportionalToScale(kind Kind, rate float64) bool {
	if s.wasDoubled {
		return rate > s.previousRates[kind]*math.Sqrt2
	}
	return rate < s.previousRates[kind]/math.Sqrt2
}

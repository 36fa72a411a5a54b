package liveness

import (
	"math"
	"slices"
	"time"
)

// voteSample sums up the votes of one volume in some period.
type voteSample struct {
	count, lateCount int
	// squareSum, in square seconds, describes the delays by which the late votes exceeded their limits.
	squareSum float64
}

// addDelay takes a delay that is not positive for a timely vote.
func (s *voteSample) addDelay(delay time.Duration) {
	if s.count++; delay > 0 {
		s.lateCount, s.squareSum = s.lateCount+1, s.squareSum+delay.Seconds()*delay.Seconds()
	}
}

func (s *voteSample) getLateShare() float64 {
	return float64(s.lateCount) / float64(max(s.count, 1))
}

// getDelaySeconds returns the root mean square of the delays over at least minCount votes, so that a single
// retransmission does not dominate a small sample.
func (s *voteSample) getDelaySeconds(minCount float64) float64 {
	return math.Sqrt(s.squareSum / max(float64(s.count), minCount, 1))
}

// voteLimits bounds two statistics, because a busy disk delays most votes a little, and packet loss a few by much.
type voteLimits struct {
	lateShare, delaySeconds float64
	medianCount             float64
}

func (s *voteSample) exceeds(limits voteLimits) bool {
	return s.getLateShare() > limits.lateShare || s.getDelaySeconds(limits.medianCount) > limits.delaySeconds
}

// computeVoteLimits derives each limit from the median of samples.
func computeVoteLimits(samples []voteSample) voteLimits {
	computeMedian := func(getValue func(*voteSample) float64) float64 {
		values := make([]float64, max(len(samples), 1))
		for index := range samples {
			values[index] = getValue(&samples[index])
		}
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	medianCount := computeMedian(func(sample *voteSample) float64 { return float64(sample.count) })
	medianDelay := computeMedian(func(sample *voteSample) float64 { return sample.getDelaySeconds(medianCount) })
	return voteLimits{
		lateShare:    slowFactor*computeMedian((*voteSample).getLateShare) + lateShareMargin,
		delaySeconds: slowFactor*medianDelay + nodeMargin.Seconds(), medianCount: medianCount,
	}
}

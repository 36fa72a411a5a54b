package admission

import (
	"math"
	"time"
)

const (
	sampleInterval     = 500 * time.Millisecond
	throughputHalfLife = 10 * time.Second

	// A backlog beyond both sustainedBacklogWindow and minSustainedBacklog is an overload once it has lasted longer
	// than that of an election takes to drain. Up to minSustainedBacklog callers that wait for their answers never
	// cause one.
	sustainedBacklogWindow = 200 * time.Millisecond
	minSustainedBacklog    = 2048
	maxBacklogScore        = int(3500 * time.Millisecond / sampleInterval)
	// A sample counts longBacklogWeight times if its backlog is more than an election causes.
	longBacklogWeight = 4
)

// throughputSample is immutable once it is published.
type throughputSample struct {
	time                       time.Time
	activeCounts, servedCounts [kindCount]int64
	// peakRates are the decaying maxima of the requests served per second.
	peakRates [kindCount]float64
	// backlogScore rises with each sample that finds a backlog, and falls with each that does not.
	backlogScore int
	search       scaleSearch
}

// deriveFrom sets the fields that depend on earlier samples.
func (s *throughputSample) deriveFrom(previous *throughputSample, isOverloaded bool) {
	var rates [kindCount]float64
	seconds := s.time.Sub(previous.time).Seconds()
	for kind := range kindCount {
		rates[kind] = float64(s.servedCounts[kind]-previous.servedCounts[kind]) / seconds
		s.peakRates[kind] = max(rates[kind], previous.peakRates[kind]*math.Exp2(-seconds/throughputHalfLife.Seconds()))
	}
	s.backlogScore, s.search = min(previous.backlogScore, maxBacklogScore), previous.search
	backlog := float64(s.activeCounts[Read])
	if rates[Write] > 0 { // Otherwise the writes may be waiting for a fault to end, which says nothing about the load.
		backlog += float64(s.activeCounts[Write])
	}
	backlogThreshold := max(minSustainedBacklog, s.countServedWithin(sustainedBacklogWindow))
	switch {
	case isOverloaded:
		// A backlog that returns soon after the refusals have paused is the same overload.
		s.backlogScore, s.search = maxBacklogScore, s.search.advance(rates, s.isDraining())
	case backlog <= backlogThreshold:
		// One low sample may only mean that requests are waiting for a CPU before they are counted.
		s.backlogScore, s.search = max(0, s.backlogScore-1), scaleSearch{}
	case backlog <= s.countServedWithin(sustainedBacklogWindow)*s.search.getScale():
		// The last overload has shown that the cluster needs this backlog for its throughput.
	case backlog > s.countServedWithin(burstWindow):
		s.backlogScore += longBacklogWeight
	default:
		s.backlogScore++
	}
}

// computeOverloadLimits returns the limits on all active requests and on the active writes during an overload.
func (s *throughputSample) computeOverloadLimits() (limit, writeLimit float64) {
	scale := s.search.getScale()
	return scale * max(minOverloadLimit, s.countServedWithin(overloadWindow)),
		scale * max(minOverloadWriteLimit, s.peakRates[Write]*overloadWriteWindow.Seconds())
}

// isDraining reports whether the backlog still reflects earlier, higher limits.
func (s *throughputSample) isDraining() bool {
	const tolerance = 1.5
	limit, writeLimit := s.computeOverloadLimits()
	return float64(s.activeCounts[Read]+s.activeCounts[Write]) > tolerance*limit ||
		float64(s.activeCounts[Write]) > tolerance*writeLimit
}

// countServedWithin returns the number of requests that the cluster serves in window at its recent throughput.
func (s *throughputSample) countServedWithin(window time.Duration) float64 {
	return (s.peakRates[Read] + s.peakRates[Write]) * window.Seconds()
}

package admission

import (
	"math"
	"time"
)

const (
	sampleInterval     = 500 * time.Millisecond
	throughputHalfLife = 10 * time.Second

	// A backlog beyond both standingHorizon and minStandingBacklog is an overload once it has stood for longer than that
	// of an election takes to drain. Up to minStandingBacklog callers that wait for their answers never cause one.
	standingHorizon    = 200 * time.Millisecond
	minStandingBacklog = 2048
	maxStandingCount   = int(3500 * time.Millisecond / sampleInterval)
	// A sample counts longBacklogWeight times if its backlog is more than an election causes.
	longBacklogWeight = 4
)

// throughputSample is immutable once it is published.
type throughputSample struct {
	time                       time.Time
	activeCounts, servedCounts [kindCount]int64
	// peakRates are the decaying maxima of the requests served per second.
	peakRates [kindCount]float64
	// standingCount rises with each sample that finds a standing backlog, and falls with each that does not.
	standingCount int
	search        scaleSearch
}

// deriveFrom sets the fields that depend on earlier samples.
func (s *throughputSample) deriveFrom(previous *throughputSample, isOverloaded bool) {
	var rates [kindCount]float64
	seconds := s.time.Sub(previous.time).Seconds()
	for kind := range kindCount {
		rates[kind] = float64(s.servedCounts[kind]-previous.servedCounts[kind]) / seconds
		s.peakRates[kind] = max(rates[kind], previous.peakRates[kind]*math.Exp2(-seconds/throughputHalfLife.Seconds()))
	}
	s.standingCount, s.search = min(previous.standingCount, maxStandingCount), previous.search
	backlog := float64(s.activeCounts[Read])
	if rates[Write] > 0 { // Otherwise the writes may be waiting for a fault to end, which says nothing about the load.
		backlog += float64(s.activeCounts[Write])
	}
	standingBacklog := max(minStandingBacklog, s.countServedWithin(standingHorizon))
	switch {
	case isOverloaded:
		// A backlog that returns soon after the refusals have paused is the same overload.
		s.standingCount, s.search = maxStandingCount, s.search.advance(rates, s.isDraining())
	case backlog <= standingBacklog:
		// One low sample may only mean that requests are waiting for a CPU before they are counted.
		s.standingCount, s.search = max(0, s.standingCount-1), scaleSearch{}
	case backlog <= s.countServedWithin(standingHorizon)*s.search.getScale():
		// The last overload has shown that the cluster needs this backlog for its throughput.
	case backlog > s.countServedWithin(burstHorizon):
		s.standingCount += longBacklogWeight
	default:
		s.standingCount++
	}
}

// computeOverloadLimits returns the limits on all active requests and on the active writes during an overload.
func (s *throughputSample) computeOverloadLimits() (limit, writeLimit float64) {
	scale := s.search.getScale()
	return scale * max(minOverloadLimit, s.countServedWithin(overloadHorizon)),
		scale * max(minOverloadWriteLimit, s.peakRates[Write]*overloadWriteHorizon.Seconds())
}

// isDraining reports whether the backlog still reflects earlier, higher limits.
func (s *throughputSample) isDraining() bool {
	const tolerance = 1.5
	limit, writeLimit := s.computeOverloadLimits()
	return float64(s.activeCounts[Read]+s.activeCounts[Write]) > tolerance*limit || float64(s.activeCounts[Write]) > tolerance*writeLimit
}

// countServedWithin returns the number of requests that the cluster serves in horizon at its recent throughput.
func (s *throughputSample) countServedWithin(horizon time.Duration) float64 {
	return (s.peakRates[Read] + s.peakRates[Write]) * horizon.Seconds()
}

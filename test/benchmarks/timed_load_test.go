package benchmarks_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/bench"
)

const (
	capacityConcurrency = 256
	// The search for the capacity starts at firstSearchFraction of a closed loop's rate.
	firstSearchFraction = 0.65
	// The requests of the first affectedDuration after a fault count as affected.
	affectedDuration = time.Second
	// Service has recovered when the p99 of recoveryWindowCount consecutive windows is within its limit.
	windowDuration      = 100 * time.Millisecond
	recoveryWindowCount = 5
	// A window is extended until it holds minWindowRequestCount requests. The p99 of under 100 is their maximum, which
	// exceeds the limit without any fault (journal/runs/failover.md).
	minWindowRequestCount = 300
)

var p99Limits = map[bench.Operation]time.Duration{
	bench.OperationGet: getP99LimitMillis * time.Millisecond, bench.OperationPut: putP99LimitMillis * time.Millisecond,
}

var searchesCapacity = flag.Bool("search-capacity", false, "the capacity in BenchmarkFailover and "+
	"BenchmarkZoneOutage is the highest rate of an open loop within the p99 limits, instead of a closed loop's rate")

// measureCapacity returns operations per second, as -search-capacity selects.
func (s *scenario) measureCapacity() float64 {
	report, err := s.generator.Measure(s.b.Context(),
		bench.Load{Concurrency: capacityConcurrency, Warmup: warmupDuration, Duration: steadyDuration})
	require.NoError(s.b, err)
	s.b.ReportMetric(report.Rate, "closed-loop-ops/s")
	if !*searchesCapacity {
		return report.Rate
	}
	result, err := s.generator.SearchRate(s.b.Context(), bench.Load{
		Rate: firstSearchFraction * report.Rate, Concurrency: *connectionCount, Warmup: warmupDuration / 4,
		Duration: steadyDuration,
	}, bench.SearchOptions{
		Limits:          bench.Limits{GetP99: p99Limits[bench.OperationGet], PutP99: p99Limits[bench.OperationPut]},
		MaxWrittenBytes: math.MaxInt64, OnStep: func(bench.SearchStep) {},
	})
	require.NoError(s.b, err)
	require.True(s.b, result.HasConverged && result.Best != nil, "the search has found no capacity: %+v", result.Steps)
	return result.Best.TargetRate
}

// timedLoad is an open loop of a fixed duration that keeps the latency of every request.
type timedLoad struct {
	*scenario
	done chan error
	// These are complete after waitForEnd.
	report    *bench.Report
	timelines map[bench.Operation]timeline
}

// startTimedLoad returns when the measurement begins.
func (s *scenario) startTimedLoad(rate float64, duration time.Duration) *timedLoad {
	load := &timedLoad{scenario: s, done: make(chan error, 1), timelines: map[bench.Operation]timeline{}}
	s.b.ReportMetric(rate, "ops/s")
	go func() {
		var err error
		load.report, err = s.generator.Measure(s.b.Context(), bench.Load{
			Rate: rate, Concurrency: *connectionCount, Warmup: warmupDuration, Duration: duration,
			OnSuccess: func(operation bench.Operation, scheduled, latency time.Duration) {
				load.timelines[operation] = append(load.timelines[operation], timedRequest{scheduled, latency})
			},
		})
		load.done <- err
	}()
	time.Sleep(warmupDuration)
	return load
}

func (l *timedLoad) waitForEnd() {
	require.NoError(l.b, <-l.done)
}

// reportFault reports on the requests in flight at faultTime, and on those of the following duration.
func (l *timedLoad) reportFault(faultTime time.Time, duration time.Duration) {
	faultOffset := faultTime.Sub(l.report.StartTime)
	for operation, limit := range p99Limits {
		requests, start := l.timelines[operation], faultOffset-windowDuration
		if testing.Verbose() {
			l.b.Logf("%s p99 in ms per %v, with the fault in window %d: %v", operation, windowDuration,
				faultOffset/windowDuration, requests.listP99Millis())
		}
		for name, value := range map[string]time.Duration{
			"p99-before": requests.getQuantile(0, start, 0.99),
			"max":        requests.getQuantile(start, faultOffset+duration, 1),
			"p99.9":      requests.getQuantile(start, faultOffset+affectedDuration, 0.999),
			"recovery":   requests.findRecovery(faultOffset, duration, limit, requests.getMinWindowLength()),
			// The windows of this figure are not extended.
			"strict-recovery": requests.findRecovery(faultOffset, duration, limit, windowDuration),
		} {
			l.reportMillis(value, fmt.Sprint(operation, "-", name))
		}
	}
}

// reportP99 reports the p99 and the maximum of the given duration from startTime.
func (l *timedLoad) reportP99(startTime time.Time, duration time.Duration, phase string) {
	start := startTime.Sub(l.report.StartTime)
	for operation := range p99Limits {
		for name, fraction := range map[string]float64{"p99": 0.99, "max": 1} {
			l.reportMillis(l.timelines[operation].getQuantile(start, start+duration, fraction),
				fmt.Sprint(operation, "-", name, "-", phase))
		}
	}
}

// verifyResults requires that every request has succeeded, and reads back every acknowledged write.
func (l *timedLoad) verifyResults() {
	l.saveReport(l.report, "load")
	require.Zero(l.b, l.report.WrongCount, "wrong answers: %v", l.report.ErrorMessages)
	l.requireNoErrors(l.report)
	l.verifyKeys()
}

type timedRequest struct {
	scheduled, latency time.Duration
}

type timeline []timedRequest

// getQuantile covers the requests that were scheduled from start until end, and is 0 without any.
func (t timeline) getQuantile(start, end time.Duration, fraction float64) time.Duration {
	latencies := []time.Duration{0}
	for _, request := range t {
		if start <= request.scheduled && request.scheduled < end {
			latencies = append(latencies, request.latency)
		}
	}
	slices.Sort(latencies)
	return latencies[min(int(fraction*float64(len(latencies))), len(latencies)-1)]
}

// getMinWindowLength returns the time that holds minWindowRequestCount requests, and at least windowDuration.
func (t timeline) getMinWindowLength() time.Duration {
	var end time.Duration
	for _, request := range t {
		end = max(end, request.scheduled)
	}
	return max(windowDuration, end*minWindowRequestCount/time.Duration(max(len(t), 1)))
}

// findRecovery returns the time from faultOffset until the p99 stays within limit, or duration. A window of
// windowLength starts every windowDuration. It looks only past the windows of affectedDuration that exceed the limit,
// because an election ends within that time.
func (t timeline) findRecovery(faultOffset, duration, limit, windowLength time.Duration) (recovery time.Duration) {
	for start := time.Duration(0); start < duration; start += windowDuration {
		if start >= max(affectedDuration, recovery+recoveryWindowCount*windowDuration) {
			break
		}
		if t.getQuantile(faultOffset+start, faultOffset+start+windowLength, 0.99) > limit {
			recovery = start + windowDuration
		}
	}
	return recovery
}

// listP99Millis returns the p99 of each window.
func (t timeline) listP99Millis() (values []int64) {
	var windows []timeline
	for _, request := range t {
		index := int(max(request.scheduled, 0) / windowDuration)
		windows = append(windows, make([]timeline, max(index+1-len(windows), 0))...)
		windows[index] = append(windows[index], request)
	}
	for _, window := range windows {
		values = append(values, window.getQuantile(0, time.Hour, 0.99).Milliseconds())
	}
	return values
}

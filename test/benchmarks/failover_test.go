package benchmarks_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/base/tcp"
)

const (
	capacityConcurrency = 256
	// failoverDuration follows the fault. The requests of its first affectedDuration count as affected.
	failoverDuration, affectedDuration = 4 * time.Second, time.Second
	// Service has recovered when the p99 of recoveryWindowCount consecutive windows is within its limit.
	windowDuration      = 100 * time.Millisecond
	recoveryWindowCount = 5
)

var (
	loadPercent      = flag.Float64("load-percent", 80, "load of BenchmarkFailover, relative to a closed loop's rate")
	coordinatorCount = flag.Int("coordinators", 3, "number of coordinators of BenchmarkFailover")
	isSkewed         = flag.Bool("skewed", false, "BenchmarkFailover has popular keys, and 30% of its puts overwrite")
)

// BenchmarkFailover stops the leader or a volume at a fraction of the measured capacity. Every get reads a volume.
func BenchmarkFailover(b *testing.B) {
	tcp.GrowDescriptorTable()
	options := scenarioOptions{
		coordinatorCount: *coordinatorCount, disablesCache: true, adjustWorkload: func(workload *bench.Workload) {
			if workload.IsUniform = !*isSkewed; *isSkewed {
				workload.OverwritePercent = 30
			}
		},
	}
	b.Run("leader", func(b *testing.B) {
		runForOutageFaults(b, options, func(s *scenario, fault outageFault) { s.measureFailover(fault, s.WaitForLeader) })
	})
	b.Run("volume", func(b *testing.B) {
		runForOutageFaults(b, options, func(s *scenario, fault outageFault) {
			s.measureFailover(fault, func() *node { return s.Volumes[0] })
		})
	})
}

func (s *scenario) measureFailover(fault outageFault, findTarget func() *node) {
	capacity, err := s.generator.Measure(s.b.Context(),
		bench.Load{Concurrency: capacityConcurrency, Warmup: warmupDuration, Duration: steadyDuration})
	require.NoError(s.b, err)
	target, faultTimes := findTarget(), make(chan time.Time, 1)
	timelines := map[bench.Operation]timeline{}
	load := bench.Load{
		Rate: capacity.Rate * *loadPercent / 100, Concurrency: *connectionCount, Warmup: warmupDuration,
		Duration: steadyDuration + failoverDuration,
		OnSuccess: func(operation bench.Operation, scheduled, latency time.Duration) {
			timelines[operation] = append(timelines[operation], timedRequest{scheduled, latency})
		},
	}
	time.AfterFunc(warmupDuration+steadyDuration, func() {
		faultTime := time.Now()
		fault.inject(target)
		faultTimes <- faultTime
	})
	report, err := s.generator.Measure(s.b.Context(), load)
	require.NoError(s.b, err)
	faultOffset := (<-faultTimes).Sub(report.StartTime)
	s.requireNoErrors(report)
	require.Zero(s.b, report.WrongCount, "wrong answers: %v", report.ErrorMessages)
	s.saveReport(report, "load")

	s.b.ReportMetric(load.Rate, "ops/s")
	for operation, limit := range map[bench.Operation]time.Duration{
		bench.OperationGet: getP99LimitMillis * time.Millisecond, bench.OperationPut: putP99LimitMillis * time.Millisecond,
	} {
		// The requests in flight at the fault are affected too.
		requests, start := timelines[operation], faultOffset-windowDuration
		if testing.Verbose() {
			s.b.Logf("%s p99 in ms, from %v before the fault: %v", operation, windowDuration, requests.listP99Millis(start))
		}
		for name, value := range map[string]time.Duration{
			"p99-before": requests.getQuantile(0, start, 0.99),
			"max":        requests.getQuantile(start, load.Duration, 1),
			"p99.9":      requests.getQuantile(start, faultOffset+affectedDuration, 0.999),
			"recovery":   requests.findRecovery(faultOffset, limit),
		} {
			s.reportMillis(value, fmt.Sprint(operation, "-", name))
		}
	}
	s.verifyKeys()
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

// findRecovery returns the time from faultOffset until the p99 stays within limit, or failoverDuration. It looks only
// past the windows of affectedDuration that exceed the limit, because an election ends within that time.
func (t timeline) findRecovery(faultOffset, limit time.Duration) (recovery time.Duration) {
	for start := time.Duration(0); start < failoverDuration; start += windowDuration {
		if start >= max(affectedDuration, recovery+recoveryWindowCount*windowDuration) {
			break
		}
		if t.getQuantile(faultOffset+start, faultOffset+start+windowDuration, 0.99) > limit {
			recovery = start + windowDuration
		}
	}
	return recovery
}

// listP99Millis returns the p99 of each window in the 2 * affectedDuration from start.
func (t timeline) listP99Millis(start time.Duration) (values []int64) {
	for offset := start; offset < start+2*affectedDuration; offset += windowDuration {
		values = append(values, t.getQuantile(offset, offset+windowDuration, 0.99).Milliseconds())
	}
	return values
}

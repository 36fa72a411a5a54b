package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	// maxRatePerDispatcher keeps one goroutine from limiting an open loop.
	maxRatePerDispatcher = 20_000
	// DefaultMaxLateness is the default of Load.MaxLateness.
	DefaultMaxLateness = 5 * time.Second
)

// ErrNotSent is the result of an operation that an open loop could not start within Load.MaxLateness.
var ErrNotSent = errors.New("not sent: the concurrency limit delayed the operation by more than the maximum lateness")

// Load describes one measurement.
type Load struct {
	// Rate is the mean number of operations per second of an open loop with Poisson arrivals, whose latencies count
	// from the scheduled time. 0 selects a closed loop.
	Rate float64
	// Concurrency is the number of operations in flight in a closed loop, and their limit in an open loop.
	Concurrency int
	// MaxLateness is how far behind its schedule an open loop falls before it counts operations as failed unsent. The
	// load can outlast Duration by that much.
	MaxLateness time.Duration
	// Warmup precedes Duration. Of its operations, only errors and wrong answers are reported.
	Warmup   time.Duration
	Duration time.Duration
	// OperationCount, if not 0, ends a closed loop after that many measured operations, and Duration is then a timeout.
	OperationCount int64
	// Processes are the local servers whose resource use is reported.
	Processes []Process
	// GatewayMetricsURLs are the /metrics of the Zalstore gateways whose cache hits are reported.
	GatewayMetricsURLs []string
	// OnSuccess, if not nil, gets each correct operation, one at a time. scheduled counts from the end of the warmup.
	OnSuccess func(operation Operation, scheduled, latency time.Duration)
}

// Measure applies load and returns after the last operation has ended.
func (g *Generator) Measure(ctx context.Context, load Load) (*Report, error) {
	runtime.GC() // A collection during the measurement would count as the store's latency.
	warmupStartTime := time.Now()
	startTime := warmupStartTime.Add(load.Warmup)
	run := &measurement{
		generator: g, recorder: newRecorder(startTime), startTime: startTime, endTime: startTime.Add(load.Duration),
	}
	run.recorder.onSuccess = load.OnSuccess
	run.maxLateness = cmp.Or(load.MaxLateness, DefaultMaxLateness)
	run.remainingCount.Store(cmp.Or(load.OperationCount, math.MaxInt64))
	if load.Rate == 0 {
		for range load.Concurrency {
			run.goroutines.Go(func() { run.runClosedLoop(ctx) })
		}
	} else {
		dispatcherCount := min(int(math.Ceil(load.Rate/maxRatePerDispatcher)), load.Concurrency)
		for range dispatcherCount {
			run.goroutines.Go(func() {
				run.dispatchOperations(ctx, warmupStartTime, load.Rate/float64(dispatcherCount), load.Concurrency/dispatcherCount)
			})
		}
	}
	sleepUntil(ctx, startTime)
	usageBefore := readUsage(load.Processes)
	hitsBefore, scrapeErr := countCacheHits(ctx, load.GatewayMetricsURLs)
	run.goroutines.Wait()
	report := run.recorder.report
	report.Workload, report.TargetRate = g.workload, load.Rate
	report.Seconds = time.Since(startTime).Seconds()
	if load.OperationCount == 0 {
		report.Seconds = max(report.Seconds, load.Duration.Seconds())
	}
	report.Usage = subtractUsage(readUsage(load.Processes), usageBefore)
	if gets := report.Total[OperationGet]; len(load.GatewayMetricsURLs) > 0 && gets != nil {
		hitsAfter, err := countCacheHits(ctx, load.GatewayMetricsURLs)
		if report.scrapeErr = cmp.Or(scrapeErr, err); report.scrapeErr == nil && hitsAfter < hitsBefore {
			report.scrapeErr = fmt.Errorf("a gateway has restarted: cache hits fell from %.0f to %.0f", hitsBefore, hitsAfter)
		}
		if report.scrapeErr == nil {
			report.CacheHitPercent = new(100 * (hitsAfter - hitsBefore) / float64(max(gets.Count, 1)))
		}
	}
	report.computeSummary()
	return report, ctx.Err()
}

// sleepUntil returns at wakeTime or when ctx is done.
func sleepUntil(ctx context.Context, wakeTime time.Time) {
	if delay := time.Until(wakeTime); delay > 0 {
		async.Sleep(ctx, delay)
	}
}

type measurement struct {
	generator   *Generator
	recorder    *recorder
	startTime   time.Time
	endTime     time.Time
	maxLateness time.Duration
	goroutines  sync.WaitGroup
	// remainingCount is the number of measured operations that a closed loop may still start.
	remainingCount atomic.Int64
}

// runWorker executes one operation for each scheduled time that receiveTime returns.
func (m *measurement) runWorker(ctx context.Context, receiveTime func() (time.Time, bool)) {
	// A context per worker keeps the workers from contending for the lock of one Done channel.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	worker, samples := m.generator.newWorker(), sampleBuffer{recorder: m.recorder}
	defer samples.flushSamples()
	for scheduledTime, ok := receiveTime(); ok; scheduledTime, ok = receiveTime() {
		operation := worker.workload.selectOperation()
		size, err := worker.executeOperation(ctx, operation)
		samples.addSample(operation, scheduledTime, size, err)
	}
}

func (m *measurement) runClosedLoop(ctx context.Context) {
	m.runWorker(ctx, func() (time.Time, bool) {
		now := time.Now()
		isAllowed := now.Before(m.startTime) || m.remainingCount.Add(-1) >= 0
		return now, isAllowed && now.Before(m.endTime) && ctx.Err() == nil
	})
}

// dispatchOperations starts workers as the schedule needs them, up to maxWorkerCount.
func (m *measurement) dispatchOperations(
	ctx context.Context, scheduledTime time.Time, rate float64, maxWorkerCount int,
) {
	schedule := make(chan time.Time)
	defer close(schedule)
	receiveTime := func() (time.Time, bool) {
		received, ok := <-schedule
		return received, ok
	}
	unsent := sampleBuffer{recorder: m.recorder}
	defer unsent.flushSamples()
	for workerCount := 0; ctx.Err() == nil; {
		scheduledTime = scheduledTime.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		if !scheduledTime.Before(m.endTime) {
			return
		}
		if time.Since(scheduledTime) > m.maxLateness {
			unsent.addSample(m.generator.workload.selectOperation(), scheduledTime, 0, ErrNotSent)
			continue
		}
		sleepUntil(ctx, scheduledTime)
		select {
		case schedule <- scheduledTime:
		default:
			if workerCount < maxWorkerCount {
				workerCount++
				m.goroutines.Go(func() { m.runWorker(ctx, receiveTime) })
			}
			schedule <- scheduledTime
		}
	}
}

//go:build unix

package gomaxprocs

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	periodDuration = time.Second
	// Below the maximum, the process checks for saturation every checkInterval. It is saturated if its processors were
	// busy for saturatedUtilization of that interval, or if the check is late by maxCheckDelay. The latter also detects
	// a machine that is short of cores, on which the CPU time understates the demand.
	checkInterval        = 50 * time.Millisecond
	saturatedUtilization = 0.95
	maxCheckDelay        = 25 * time.Millisecond
)

// Run varies GOMAXPROCS between minCount and its initial value until ctx is done, and then restores that value. Only
// one call may be in progress.
func Run(ctx context.Context, minCount int) {
	if minCount >= GetMaximum() {
		return
	}
	defer setCount(unlimitedCount)
	var selector policy
	for ctx.Err() == nil {
		setCount(max(selector.selectCount(measurePeriod(ctx)), minCount))
	}
}

// clockReading is the CPU time of the process at wallTime.
type clockReading struct {
	wallTime time.Time
	cpuTime  time.Duration
}

func readClocks() clockReading {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return clockReading{wallTime: time.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
}

func (r clockReading) computeLoadSince(start clockReading) float64 {
	return float64(r.cpuTime-start.cpuTime) / float64(max(r.wallTime.Sub(start.wallTime), 1))
}

func measurePeriod(ctx context.Context) period {
	result, start := period{processorCount: runtime.GOMAXPROCS(0)}, readClocks()
	if result.processorCount == GetMaximum() {
		async.Sleep(ctx, periodDuration)
		result.load = readClocks().computeLoadSince(start)
		return result
	}
	const checkCount = int(periodDuration / checkInterval)
	samples, previous := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}, start
	for range checkCount {
		if !async.Sleep(ctx, checkInterval) {
			break
		}
		current := readClocks()
		if current.wallTime.Sub(previous.wallTime) > checkInterval+maxCheckDelay ||
			current.computeLoadSince(previous) > saturatedUtilization*float64(result.processorCount) {
			result.isSaturated = true
			break
		}
		metrics.Read(samples)
		result.runnableCount += float64(samples[0].Value.Uint64()) / float64(checkCount)
		result.load, previous = current.computeLoadSince(start), current
	}
	return result
}

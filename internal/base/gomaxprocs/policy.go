package gomaxprocs

import "math"

const (
	// targetUtilization is the highest mean share of the time for which a processor is busy.
	targetUtilization = 0.7
	// Below minLoad, there is little CPU time to save, and the checks for saturation would add to it.
	minLoad = 0.02
	// A mean of more than maxQueueLength runnable goroutines per processor adds one for queuePeriodCount periods.
	// Requests that arrive in bursts otherwise wait for each other at a low utilization.
	maxQueueLength   = 2
	queuePeriodCount = 10
	unlimitedCount   = math.MaxInt
)

// period is the measurement of about one second with a constant GOMAXPROCS.
type period struct {
	processorCount int
	// load is the CPU time divided by the duration.
	load float64
	// runnableCount is the mean number of goroutines that wait for a processor.
	runnableCount float64
	// isSaturated means that the period has ended early, because its processors did not suffice.
	isSaturated bool
}

// policy selects GOMAXPROCS. The zero value has no history.
type policy struct {
	// queueCount is the lowest result for the next remainingPeriodCount periods.
	queueCount, remainingPeriodCount int
}

// selectCount returns GOMAXPROCS for the period after last. The caller limits it to the maximum.
func (p *policy) selectCount(last period) int {
	if p.remainingPeriodCount--; p.remainingPeriodCount <= 0 {
		p.queueCount = max(p.queueCount-1, 0)
	}
	if last.isSaturated || last.load < minLoad {
		return unlimitedCount
	}
	if last.runnableCount > maxQueueLength*float64(last.processorCount) {
		p.queueCount, p.remainingPeriodCount = last.processorCount+1, queuePeriodCount
	}
	return max(int(math.Ceil(last.load/targetUtilization)), p.queueCount)
}

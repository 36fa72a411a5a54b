package witness

import (
	"maps"
	"sync"
	"time"
)

// failureRetention is how long a failed enrollment is remembered, and so when a volume is tried again.
const failureRetention = time.Minute

// failurePeriod spans consecutive failed enrollments of one volume.
type failurePeriod struct {
	startTime, endTime time.Time
}

// enrollmentFailures is a leader's own evidence against witnesses. A volume whose disk hangs, or that the leader cannot
// reach, may still send heartbeats.
type enrollmentFailures struct {
	mutex   sync.Mutex
	periods map[string]failurePeriod
}

func (f *enrollmentFailures) recordCalls(addresses []string, hasSucceeded func(address string) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.periods == nil {
		f.periods = map[string]failurePeriod{}
	}
	now := time.Now()
	maps.DeleteFunc(f.periods, func(address string, period failurePeriod) bool {
		return hasSucceeded(address) || now.Sub(period.endTime) > failureRetention
	})
	for _, address := range addresses {
		if period, ok := f.periods[address]; ok {
			f.periods[address] = failurePeriod{period.startTime, now}
		} else if !hasSucceeded(address) {
			f.periods[address] = failurePeriod{now, now}
		}
	}
}

// GetFailureDuration reports whether the last Enroll of the volume at address was recent and failed, and for how long
// those calls have been failing.
func (c *Client) GetFailureDuration(address string) (duration time.Duration, isFailing bool) {
	c.failures.mutex.Lock()
	defer c.failures.mutex.Unlock()
	period, ok := c.failures.periods[address]
	if !ok || time.Since(period.endTime) > failureRetention {
		return 0, false
	}
	return period.endTime.Sub(period.startTime), true
}

// ClearFailure discards the failed enrollments of the volume at address.
func (c *Client) ClearFailure(address string) {
	c.failures.mutex.Lock()
	defer c.failures.mutex.Unlock()
	delete(c.failures.periods, address)
}

package metadata

import (
	"math"
	"sync"
	"time"
)

const (
	// TargetCongestion is the result of GetCongestion above which background work slows down.
	TargetCongestion = 1.0 / 3
	// Commands that arrive during an Apply form the next batch, so batches grow long when Apply is saturated, whatever
	// the cause. Its utilization says less, because small batches keep it busy too.
	longApplyDuration = 5 * time.Millisecond
	// congestionTimeConstant is that of the exponential moving average.
	congestionTimeConstant = 250 * time.Millisecond
)

// congestionMeter averages the share of time that is spent in long calls of Apply.
type congestionMeter struct {
	mutex      sync.Mutex
	share      float64
	updateTime time.Time
}

func computeDecay(elapsed time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(congestionTimeConstant))
}

// recordApply accounts for an Apply that has just ended.
func (c *congestionMeter) recordApply(duration time.Duration) {
	if duration < longApplyDuration {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.share = c.share*computeDecay(time.Since(c.updateTime)) + 1 - computeDecay(duration)
	c.updateTime = time.Now()
}

func (c *congestionMeter) getShare() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.share * computeDecay(time.Since(c.updateTime))
}

// GetCongestion returns the share of recent time, from 0 to 1, in which commits and reads waited behind a long Apply.
func (s *Store) GetCongestion() float64 {
	return s.congestion.getShare()
}

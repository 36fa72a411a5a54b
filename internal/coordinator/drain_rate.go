package coordinator

import (
	"slices"
	"time"
)

const minDrainSampleDuration = 100 * time.Millisecond

// drainRate estimates the throughput of a queue since it was last empty. It takes the best recent sample, because a
// pause of the process or its disk lowers only one.
type drainRate struct {
	rates       [5]float64
	sampleCount int
	// takenCount belongs to the sample that began at sampleTime.
	takenCount int
	sampleTime time.Time
}

// recordBatch counts the entries that leave the queue at now, and reports whether that has made the rate known.
func (d *drainRate) recordBatch(now time.Time, count int) (isNewlyKnown bool) {
	if d.sampleTime.IsZero() {
		d.sampleTime = now
	} else if elapsed := now.Sub(d.sampleTime); elapsed >= minDrainSampleDuration {
		d.rates[d.sampleCount%len(d.rates)] = float64(d.takenCount) / elapsed.Seconds()
		d.sampleCount, d.takenCount, d.sampleTime = d.sampleCount+1, 0, now
		isNewlyKnown = d.sampleCount == len(d.rates)
	}
	d.takenCount += count
	return isNewlyKnown
}

// getRate returns entries per second.
func (d *drainRate) getRate() (rate float64, isKnown bool) {
	return slices.Max(d.rates[:]), d.sampleCount >= len(d.rates)
}

package chunkstore

import (
	"sync/atomic"
	"time"
)

// StallTimeout is the duration of a stalled disk operation. It is far above the latency of a disk that is merely
// saturated.
const StallTimeout = 2 * time.Second

// stallDetector tells other goroutines for how long one goroutine has been waiting for the disk.
type stallDetector struct {
	startTime atomic.Pointer[time.Time]
}

func (d *stallDetector) runOperation(operation func() error) error {
	d.startTime.Store(new(time.Now()))
	defer d.startTime.Store(nil)
	return operation()
}

func (d *stallDetector) isStalled() bool {
	startTime := d.startTime.Load()
	return startTime != nil && time.Since(*startTime) >= StallTimeout
}

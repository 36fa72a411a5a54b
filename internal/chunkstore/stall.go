package chunkstore

import (
	"sync/atomic"
	"time"
)

// stallTimeout is far above the latency of a disk that is merely saturated.
const stallTimeout = 2 * time.Second

// stallWatch tells other goroutines for how long one goroutine has been waiting for the disk.
type stallWatch struct {
	startTime atomic.Pointer[time.Time]
}

func (w *stallWatch) observe(operation func() error) error {
	w.startTime.Store(new(time.Now()))
	defer w.startTime.Store(nil)
	return operation()
}

func (w *stallWatch) isStalled() bool {
	startTime := w.startTime.Load()
	return startTime != nil && time.Since(*startTime) >= stallTimeout
}

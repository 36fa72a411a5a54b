package scheduling

import (
	"sync/atomic"
	"time"
)

const (
	// SliceBytes is the amount of hashing between two calls of YieldBefore.
	SliceBytes = 256 << 10
	// Work on fewer than minYieldBytes takes about as long as a poll.
	minYieldBytes = 32 << 10
	// After a poll, computations run without yielding for 1/waitToSliceRatio of its duration, up to maxSliceDuration.
	// Other work therefore cannot starve them.
	waitToSliceRatio = 4
	maxSliceDuration = 10 * time.Millisecond
)

// activeYielder belongs to the process, as the runtime's scheduler does. Nodes inside a test leave it nil.
var activeYielder atomic.Pointer[yielder]

type yielder struct {
	waitForPoll func()
	// pollLock is a FIFO lock. Each of its holders waits for a separate poll.
	pollLock  chan struct{}
	startTime time.Time
	// sliceEnd is a time.Duration since startTime, until which yield does not wait.
	sliceEnd atomic.Int64
}

func newYielder(waitForPoll func()) *yielder {
	return &yielder{waitForPoll: waitForPoll, pollLock: make(chan struct{}, 1), startTime: time.Now()}
}

// EnableYielding makes YieldBefore wait for poller until the result is called.
func EnableYielding(poller *Poller) (disable func()) {
	activeYielder.Store(newYielder(poller.WaitForPoll))
	return func() { activeYielder.Store(nil) }
}

// YieldBefore lets the goroutines whose sockets are ready run before a computation on byteCount bytes. The caller must
// hold no mutex. It has no effect without EnableYielding.
func YieldBefore(byteCount int) {
	if y := activeYielder.Load(); y != nil && byteCount >= minYieldBytes {
		y.yield()
	}
}

func (y *yielder) yield() {
	y.pollLock <- struct{}{}
	defer func() { <-y.pollLock }()
	waitStart := time.Since(y.startTime)
	if waitStart < time.Duration(y.sliceEnd.Load()) {
		return
	}
	y.waitForPoll()
	waitEnd := time.Since(y.startTime)
	y.sliceEnd.Store(int64(waitEnd + min((waitEnd-waitStart)/waitToSliceRatio, maxSliceDuration)))
}

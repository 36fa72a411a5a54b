package scheduling

import (
	"sync/atomic"
	"time"
)

const (
	// SliceBytes is the amount of hashing, encryption or copying after which a computation calls Yield.
	SliceBytes = 128 << 10
	// minSliceDuration bounds the rate of polls.
	minSliceDuration = 150 * time.Microsecond
	// maxSliceDuration is that of the runtime. It ends the slice that follows a pause of the process.
	maxSliceDuration = 10 * time.Millisecond
	// Computations run for 1/waitToSliceRatio of their last wait without yielding, so other work cannot starve them.
	waitToSliceRatio = 4
)

// activeYielder belongs to the process, as the runtime's scheduler does. Nodes inside a test leave it nil.
var activeYielder atomic.Pointer[yielder]

type yielder struct {
	waitForPoll func()
	startTime   time.Time
	// sliceEnd is a time.Duration since startTime, until which yield does not wait.
	sliceEnd atomic.Int64
}

// EnableYielding makes Yield wait for poller until the result is called.
func EnableYielding(poller *Poller) (disable func()) {
	activeYielder.Store(&yielder{waitForPoll: poller.WaitForPoll, startTime: time.Now()})
	return func() { activeYielder.Store(nil) }
}

// Yield lets the goroutines whose sockets are ready run before a long computation continues. The caller must hold no
// mutex. It has no effect without EnableYielding.
func Yield() {
	if y := activeYielder.Load(); y != nil {
		y.yield()
	}
}

func (y *yielder) yield() {
	waitStart := time.Since(y.startTime)
	if waitStart < time.Duration(y.sliceEnd.Load()) {
		return
	}
	y.waitForPoll()
	waitEnd := time.Since(y.startTime)
	y.sliceEnd.Store(int64(waitEnd + min(max(minSliceDuration, (waitEnd-waitStart)/waitToSliceRatio), maxSliceDuration)))
}

// Package gomaxprocs adapts GOMAXPROCS to the load of the process.
//
// While the runtime has an idle processor, each goroutine that becomes runnable wakes a thread, which costs more than
// most steps of a request. A process with no more processors than it keeps busy runs that goroutine on a thread that is
// awake anyway (journal/adaptive-gomaxprocs.md).
package gomaxprocs

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// state is global because GOMAXPROCS is.
var state struct {
	// maxCount is the value from which GOMAXPROCS was last lowered, or 0.
	maxCount atomic.Int64
	// mutex guards holdCount, and is held during a change, which waits for the end of a garbage collection.
	mutex     sync.Mutex
	holdCount int
}

// GetMaximum returns the value of GOMAXPROCS at full load. Use it to size pools of workers.
func GetMaximum() int {
	return max(runtime.GOMAXPROCS(0), int(state.maxCount.Load()))
}

// HoldMaximum keeps GOMAXPROCS at its maximum until release is called once. Use it around a call of a library that
// sizes long-lived structures by GOMAXPROCS.
func HoldMaximum() (release func()) {
	addHolds := func(count int) {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		state.holdCount += count
	}
	addHolds(1)
	setCount(unlimitedCount)
	return func() { addHolds(-1) }
}

// setCount sets GOMAXPROCS to count, or to its maximum if that is lower or held.
func setCount(count int) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	maxCount := GetMaximum()
	if count >= maxCount || state.holdCount > 0 {
		count = maxCount
	}
	if count != runtime.GOMAXPROCS(0) {
		state.maxCount.Store(int64(maxCount))
		runtime.GOMAXPROCS(count)
	}
}

package cell

import (
	"sync"
	"time"
)

const (
	// The window starts at minWindowBytes, which holds more small objects than are copied at once.
	minWindowBytes, maxWindowBytes = 2 << 20, 128 << 20
	// targetDelay is the mean time that a read or a stage call may take beyond its bytes at idleBytesPerSecond. Clients'
	// requests wait in the same queues of the disks.
	targetDelay        = 15 * time.Millisecond
	idleBytesPerSecond = 250e6
	adjustmentInterval = 100 * time.Millisecond
)

// window bounds the content that is being copied, and adapts that bound to the volumes' latency. A fixed bound either
// leaves the disks of a large cell idle, or fills the queues of a small one (journal/slot-move.md).
type window struct {
	mutex                 sync.Mutex
	hasRoom               sync.Cond
	usedBytes, limitBytes int64
	// These describe the time since adjustmentTime.
	adjustmentTime time.Time
	totalDelay     time.Duration
	transferCount  int
	wasFull        bool
}

func newWindow() *window {
	w := &window{limitBytes: minWindowBytes, adjustmentTime: time.Now()}
	w.hasRoom.L = &w.mutex
	return w
}

// acquire admits a chunk of any size while the window is not full, so small chunks cannot starve a large one. It needs
// no context, because each holder has one.
func (w *window) acquire(size uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.usedBytes >= w.limitBytes {
		w.wasFull = true
		w.hasRoom.Wait()
	}
	if w.usedBytes += int64(size); w.usedBytes < w.limitBytes {
		w.hasRoom.Signal()
	}
}

func (w *window) release(size uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.usedBytes -= int64(size)
	w.hasRoom.Signal()
}

// recordTransfer takes the longer of the times that the read and the stage calls of a chunk have taken.
func (w *window) recordTransfer(size uint32, duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.totalDelay += duration - time.Duration(float64(size)/idleBytesPerSecond*float64(time.Second))
	if w.transferCount++; time.Since(w.adjustmentTime) < adjustmentInterval {
		return
	}
	if w.totalDelay > time.Duration(w.transferCount)*targetDelay {
		w.limitBytes = max(w.limitBytes*2/3, minWindowBytes)
	} else if w.wasFull {
		w.limitBytes = min(w.limitBytes*5/4, maxWindowBytes)
	}
	w.adjustmentTime, w.totalDelay, w.transferCount, w.wasFull = time.Now(), 0, 0, false
}

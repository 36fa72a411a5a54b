package rpc

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A write costs both sides a system call and a wake-up, whatever its size. A connection of a busy process therefore
// pauses after a small write, which gathers the next frames into one. The pause grows with the number of calls in
// progress, so that it never limits a few sequential callers (journal/write-pacing.md).
const (
	maxPacedWriteBytes = 64 << 10
	minPacedCallCount  = 96
	pausePerCall       = 10 * time.Microsecond
	maxWritePause      = 2 * time.Millisecond
)

// callCounter counts the calls in progress of a client or a server.
type callCounter struct {
	atomic.Int64
	// partner is the counter of the other of the two in the same process, if any. Its calls lengthen the pause too.
	partner atomic.Pointer[callCounter]
}

func (c *callCounter) computeWritePause(writtenBytes int) time.Duration {
	callCount := c.Load()
	if partner := c.partner.Load(); partner != nil {
		callCount += partner.Load()
	}
	if callCount < minPacedCallCount || writtenBytes > maxPacedWriteBytes {
		return 0
	}
	return min(time.Duration(callCount)*pausePerCall, maxWritePause)
}

// recordWriteLocked accounts for the bytes that the owner has just written, if any, and starts their pause.
func (w *frameWriter) recordWriteLocked() {
	if w.writtenBytes > 0 {
		w.lastWriteTime, w.pause = time.Now(), w.load.computeWritePause(w.writtenBytes)
		w.queuedBytes, w.writtenBytes = w.queuedBytes-w.writtenBytes, 0
	}
}

// getRemainingPause requires w.mutex. Only a frame that is queued during a pause needs a timer.
func (w *frameWriter) getRemainingPause() time.Duration {
	if w.pause == 0 {
		return 0
	}
	return w.pause - time.Since(w.lastWriteTime)
}

// yieldIfBusy lets the runnable goroutines queue their frames before a write. The scheduler otherwise runs a writer
// directly after the goroutine that woke it, so calls that start together get one system call each
// (journal/cost-of-a-request.md).
func (c *callCounter) yieldIfBusy() {
	if c.isBusy() {
		runtime.Gosched()
	}
}

// isBusy reports whether other calls are likely to queue frames soon.
func (c *callCounter) isBusy() bool {
	const minCallCount = 4
	return c.Load() >= minCallCount
}

// NewClient returns the client of the server's process. The calls of both pace the writes of both.
func (s *Server) NewClient(network Network) *Client {
	client := NewClient(network)
	client.load.partner.Store(&s.activeCallCount)
	s.activeCallCount.partner.Store(client.load)
	return client
}

package rpc

import (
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

// callCounter counts the calls in progress.
type callCounter struct {
	atomic.Int64
}

func (c *callCounter) computeWritePause(writtenBytes int) time.Duration {
	callCount := c.Load()
	if callCount < minPacedCallCount || writtenBytes > maxPacedWriteBytes {
		return 0
	}
	return min(time.Duration(callCount)*pausePerCall, maxWritePause)
}

// NewClient returns a client whose writes are paced by the server's load as well as its own.
func (s *Server) NewClient(network Network) *Client {
	client := NewClient(network)
	client.load = &s.load
	return client
}

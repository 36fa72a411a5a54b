package rpc

import (
	"sync/atomic"
	"time"
)

// minWindowedCallCount is the number of calls that a connection must have in progress before a frame waits for others.
const minWindowedCallCount = 4

// writeWindow lets frames that are not urgent share a write. Such a frame is written with the next other frame of its
// connection, or when the window's duration has passed since the last write. It keeps its position in the stream, and
// unlike the pause in pacing.go, it delays no other frame (journal/batched-commits.md).
type writeWindow struct {
	// duration is that of the latest frame with sendInWindow.
	duration atomic.Int64
	// callCount is the number of the connection's calls in progress.
	callCount atomic.Int64

	// The remaining fields require frameWriter.mutex.
	timer *time.Timer
	// startTime is the lastWriteTime from which timer counts, if isTimerSet.
	startTime  time.Time
	isTimerSet bool
}

// WithWriteWindow returns a peer whose requests may wait to share a write, until duration after the connection's last
// one. They do not wait on a connection that is idle or has few calls.
func (p Peer) WithWriteWindow(duration time.Duration) Peer {
	p.writeWindow = duration
	return p
}

// WithWriteWindow is Peer.WithWriteWindow for a reply.
func (r Reply[Response]) WithWriteWindow(duration time.Duration) Reply[Response] {
	r.call.sendMode = r.call.writer.writeWindow.selectMode(duration, r.call.sendMode)
	return r
}

// selectMode returns the mode of a frame with a window of duration, which is otherMode unless the frame may wait.
func (w *writeWindow) selectMode(duration time.Duration, otherMode sendMode) sendMode {
	if duration <= 0 || w.callCount.Load() < minWindowedCallCount {
		return otherMode
	}
	w.duration.Store(int64(duration))
	return sendInWindow
}

// scheduleWriteLocked reports whether the window is still open. If so, the pending frames are written when it ends.
func (w *frameWriter) scheduleWriteLocked() bool {
	window := &w.writeWindow
	if window.isTimerSet && window.startTime.Equal(w.lastWriteTime) {
		return true
	}
	remaining := time.Duration(window.duration.Load()) - time.Since(w.lastWriteTime)
	if remaining <= 0 {
		return false
	}
	if window.isTimerSet, window.startTime = true, w.lastWriteTime; window.timer == nil {
		window.timer = time.AfterFunc(remaining, w.endWindow)
	} else {
		window.timer.Reset(remaining)
	}
	return true
}

func (w *frameWriter) endWindow() {
	w.mutex.Lock()
	w.writeWindow.isTimerSet = false
	w.unlockAndFlush()
}

package mirror

import (
	"context"
	"io"
	"sync"
	"time"
)

// maxTimeoutDoublings bounds the timeout of a key whose visits keep stalling.
const maxTimeoutDoublings = 4

// stallWatchdog cancels a visit that shows no progress. It cannot see the content that is queued for a slow link, so
// each timeout of a key doubles that of its next visit.
type stallWatchdog struct {
	timeout time.Duration

	mutex        sync.Mutex
	timer        *time.Timer
	progressTime time.Time
	maxStallTime time.Duration
}

func newWatchdog(timeoutCount int) *stallWatchdog {
	return &stallWatchdog{timeout: stallTimeout << min(timeoutCount, maxTimeoutDoublings)}
}

// start requires a new or stopped watchdog. The longest timeout applies until the first recordProgress, because the
// source's client ends its own stalled reads, and the replies to cancelled ones would still occupy the link.
func (w *stallWatchdog) start(cancel context.CancelFunc) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer, w.progressTime = time.AfterFunc(stallTimeout<<maxTimeoutDoublings, cancel), time.Now()
}

// recordProgress restarts the timeout, and returns the longest time without progress so far.
func (w *stallWatchdog) recordProgress() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Reset(w.timeout)
	w.maxStallTime, w.progressTime = max(w.maxStallTime, time.Since(w.progressTime)), time.Now()
	return w.maxStallTime
}

// stop returns the longest time without progress.
func (w *stallWatchdog) stop() time.Duration {
	defer w.timer.Stop()
	return w.recordProgress()
}

// watchedReader postpones watchdog while content is being read.
type watchedReader struct {
	content  io.Reader
	watchdog *stallWatchdog
}

func (r watchedReader) Read(buffer []byte) (int, error) {
	r.watchdog.recordProgress()
	return r.content.Read(buffer)
}

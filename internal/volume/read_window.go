package volume

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	minReadWindowBytes = 2 * copyRangeBytes
	// readWindowDecay is the time constant of readWindow.recentBytes.
	readWindowDecay = time.Second
)

// readWindow limits the bytes that copies have requested from their sources to about what arrives in readWindowDecay.
// More reads would share a slow link among so many connections that some stall and are closed.
type readWindow struct {
	// admissionLock lets one read at a time wait for released.
	admissionLock *semaphore.Weighted
	released      chan struct{}

	mutex        sync.Mutex
	pendingBytes int
	// recentBytes is the decaying sum of the received bytes at updateTime.
	recentBytes float64
	updateTime  time.Time
}

// readWindows holds the windows of a volume. The zero value is ready for use.
type readWindows struct {
	// byAddress maps the address of a source, or "" for the shared window, to a *readWindow.
	byAddress sync.Map
}

// getWindow returns the window for a read from one of sources. A read that has a single source uses a window of that
// source: it cannot avoid a slow one, and it must not wait behind the chunks that have more replicas.
func (w *readWindows) getWindow(sources []*protocol.CopySource) *readWindow {
	address := ""
	if len(sources) == 1 {
		address = sources[0].Address
	}
	window, isKnown := w.byAddress.Load(address)
	if !isKnown {
		window, _ = w.byAddress.LoadOrStore(address,
			&readWindow{admissionLock: semaphore.NewWeighted(1), released: make(chan struct{}, 1)})
	}
	return window.(*readWindow)
}

// acquireBytes admits reads in the order of their calls. byteCount is at most minReadWindowBytes.
func (w *readWindow) acquireBytes(ctx context.Context, byteCount int) error {
	if err := w.admissionLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.admissionLock.Release(1)
	for !w.tryAcquireBytes(byteCount) {
		select {
		case <-w.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *readWindow) tryAcquireBytes(byteCount int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.decayRecentBytes(); w.pendingBytes+byteCount > max(minReadWindowBytes, int(w.recentBytes)) {
		return false
	}
	w.pendingBytes += byteCount
	return true
}

func (w *readWindow) releaseBytes(byteCount int, wereReceived bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingBytes -= byteCount
	if w.decayRecentBytes(); wereReceived {
		w.recentBytes += float64(byteCount)
	}
	select {
	case w.released <- struct{}{}:
	default:
	}
}

// decayRecentBytes requires the mutex.
func (w *readWindow) decayRecentBytes() {
	now := time.Now()
	w.recentBytes *= math.Exp(-now.Sub(w.updateTime).Seconds() / readWindowDecay.Seconds())
	w.updateTime = now
}

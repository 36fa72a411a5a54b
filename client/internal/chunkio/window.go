package chunkio

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// windowBytes bounds the payload of one client's transactions. It fits the send queue of a single connection, and is
	// half of what the leader admits for a single volume.
	windowBytes        = 128 << 20
	initialWindowBytes = 2 << 20
	minWindowBytes     = 512 << 10
	// maxTransferTime is how long the link may need for the window's content. It is well within every write's deadline.
	maxTransferTime = protocol.BaseRequestTimeout / 3
	// A write that has waited for senderCheckWait is dropped if its sender has disconnected. An earlier check would report
	// a truncated body as a disconnect.
	senderCheckWait = time.Second
)

var errWindowFull = protocol.Errorf(protocol.Code_OVERLOADED,
	"earlier writes of this client have occupied its link to the volumes for as long as this write may wait")

// window makes a burst of large writes wait in the client, where it holds no lock. They would otherwise overflow the
// cluster's queues, or share a slow link until all have missed their deadlines. Small writes pass freely.
type window struct {
	// outage is the error of the latest write if the cluster was unavailable to it, else nil.
	outage atomic.Pointer[error]

	mutex                   sync.Mutex
	limitBytes, activeBytes int
	storedBytes             int64
	// queue is ordered by deadline.
	queue []*windowEntry
}

type windowEntry struct {
	size int
	// deadline orders the queue. The write is refused at expiryTime, unless that is zero.
	deadline, expiryTime time.Time
	started              chan struct{}
	// The other fields are set before started is closed.
	reservedBytes      int
	initialStoredBytes int64
	startTime          time.Time
}

func newWindow() *window {
	return &window{limitBytes: initialWindowBytes}
}

// newWindowEntry lets a write with a deadline expire once less than two thirds of its time are left.
func newWindowEntry(ctx context.Context, size int, hasDeadline bool) *windowEntry {
	entry := &windowEntry{size: size, started: make(chan struct{})}
	transfer := getTransfer(ctx)
	now, timeout := time.Now(), ComputeRequestTimeout(size)/3
	if chunk, isBodyChunk := getBodyChunk(ctx); isBodyChunk {
		if timeout = uploadChunkTimeout; chunk.IsFirst && transfer != nil {
			entry.expiryTime = now.Add(timeout - transfer.admissionWaitTime)
		}
	} else if hasDeadline {
		entry.expiryTime = now.Add(timeout)
	}
	waitTime, excessTime := transfer.recordChunkQueued()
	// The lower bound keeps photos ahead.
	entry.deadline = now.Add(max(timeout-excessTime, min(timeout, maxBacklogTime)) - waitTime)
	return entry
}

// acquire waits until the window has room for entry.
func (w *window) acquire(ctx context.Context, entry *windowEntry) (err error) {
	w.mutex.Lock()
	index := sort.Search(len(w.queue), func(i int) bool { return w.queue[i].deadline.After(entry.deadline) })
	w.queue = slices.Insert(w.queue, index, entry)
	w.startQueuedWrites()
	hasStarted := entry.reservedBytes > 0
	w.mutex.Unlock()
	if hasStarted {
		return nil
	}
	var expired <-chan time.Time
	if !entry.expiryTime.IsZero() {
		expired = time.After(time.Until(entry.expiryTime))
	}
	for err == nil {
		select {
		case <-entry.started:
			return nil
		case <-ctx.Done():
			err = protocol.WithCode(protocol.Code_UNAVAILABLE, async.GetContextError(ctx))
		case <-expired:
			err = errWindowFull
		case <-time.After(senderCheckWait):
			if err = disconnect.Check(ctx); err != nil {
				err = protocol.WithoutEffect(err)
			}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.activeBytes -= entry.reservedBytes
	w.queue = slices.DeleteFunc(w.queue, func(queued *windowEntry) bool { return queued == entry })
	w.startQueuedWrites()
	return err
}

func (w *window) startQueuedWrites() {
	for ; len(w.queue) > 0; w.queue = w.queue[1:] {
		// A write that exceeds the window leaves room for smaller ones.
		entry, reservedBytes := w.queue[0], min(w.queue[0].size, w.limitBytes/4*3)
		if w.activeBytes+reservedBytes > w.limitBytes {
			return
		}
		w.activeBytes += reservedBytes
		entry.reservedBytes, entry.initialStoredBytes, entry.startTime = reservedBytes, w.storedBytes, time.Now()
		close(entry.started)
	}
}

// release shrinks the window to the measured rate after a slow write, and extends a full one after a fast write.
func (w *window) release(entry *windowEntry, isStored bool) {
	duration := time.Since(entry.startTime)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.activeBytes -= entry.reservedBytes; isStored {
		w.storedBytes += int64(entry.size)
	}
	if duration > maxTransferTime {
		bytesPerSecond := float64(w.storedBytes-entry.initialStoredBytes) / duration.Seconds()
		w.limitBytes = int(min(max(bytesPerSecond*maxTransferTime.Seconds(), minWindowBytes), windowBytes))
	} else if isStored && duration < maxTransferTime/2 && len(w.queue) > 0 {
		w.limitBytes = min(w.limitBytes+entry.size, windowBytes)
	}
	w.startQueuedWrites()
}

// runWrite calls write once the window has room for size bytes. If a write has timed out meanwhile, it fails instead,
// so that the queued writes do not each wait for their own timeout in turn.
func (w *window) runWrite(ctx context.Context, size int, hasDeadline bool, write func() error) (err error) {
	if size <= memory.ExemptBytes {
		return write()
	}
	earlierOutage, entry, queueTime := w.outage.Load(), newWindowEntry(ctx, size, hasDeadline), time.Now()
	transfer := getTransfer(ctx)
	defer func() { transfer.recordChunkEnded(size, err == nil) }()
	if err := w.acquire(ctx, entry); err != nil {
		return err
	}
	defer func() { w.release(entry, err == nil) }()
	if err := w.getNewOutage(earlierOutage); err != nil {
		return protocol.WithoutEffect(err)
	}
	waitTime := entry.startTime.Sub(queueTime)
	if transfer.recordChunkStarted(waitTime); waitTime >= senderCheckWait || transfer.hasWaited() {
		if err := disconnect.Check(ctx); err != nil {
			return protocol.WithoutEffect(err)
		}
	}
	if chunk, isBodyChunk := getBodyChunk(ctx); isBodyChunk {
		chunk.OnStart()
	}
	err = write()
	if ctx.Err() == nil && isOutage(err) {
		w.outage.Store(new(err))
	} else if err == nil && w.outage.Load() != nil {
		w.outage.Store(nil)
	}
	return err
}

// getNewOutage returns nil unless a write has found the cluster unavailable since w.outage was earlierOutage.
func (w *window) getNewOutage(earlierOutage *error) error {
	if outage := w.outage.Load(); outage != nil && outage != earlierOutage {
		return *outage
	}
	return nil
}

func isOutage(err error) bool {
	if errors.Is(err, disconnect.ErrDisconnected) {
		return false
	}
	code := protocol.GetCode(err)
	return code == protocol.Code_UNAVAILABLE || code == protocol.Code_TOO_FEW_VOLUMES ||
		code == protocol.Code_OUTCOME_UNKNOWN
}

package chunkio

import (
	"context"
	"hash/maphash"
	"time"

	"github.com/zalvora/zalstore/internal/base/admission"
)

const (
	// uploadChunkTimeout bounds the sum of a request's waits for admission and for the start of its first chunk. It binds
	// if slow senders, which have no share of the backlog, deliver their chunks together.
	uploadChunkTimeout = admissionTimeout + maxBacklogTime
	// A body of up to maxShortBodyBytes is sent before later ones, because it may lie whole in the socket's buffers while
	// its sender's timeout runs. A longer one sends one chunk per round, and counts with longBodyShareBytes.
	maxShortBodyBytes  = 32 << 20
	longBodyShareBytes = 4 << 20
	// An admitted request keeps its share for one of these times while its first chunk is being received. The longer one
	// covers the gateway's wait for a close (R23).
	receiveAllowance          = 250 * time.Millisecond
	congestedReceiveAllowance = 2 * time.Second
)

// TransferRequest describes a part or a large put.
type TransferRequest struct {
	// Name is equal for all attempts of the request.
	Name string
	// UploadID is 0 for a put.
	UploadID uint64
	// BodyBytes is 0 if the size is unknown.
	BodyBytes int64
	// MustNotWait is set if the request holds memory that the admitted ones need.
	MustNotWait bool
	// WaitsOnlyBelowShare is MustNotWait for a caller with a large share of the waiters that hold a chunk (R24).
	WaitsOnlyBelowShare bool
	HoldsChunk          bool
}

// Transfer is a request in an uploadQueue. It has a share of the backlog only while it waits for the link, as opposed
// to its sender. A nil *Transfer belongs to a request that bypasses the queue.
type Transfer struct {
	queue                         *uploadQueue
	request                       TransferRequest
	caller                        *admission.Caller
	arrivalTime, firstArrivalTime time.Time
	admitted                      chan struct{}
	// admissionWaitTime is set before admitted is closed.
	admissionWaitTime time.Duration

	// The remaining fields require queue.mutex. receiveTimer is nil after the receive allowance.
	receiveTimer            *time.Timer
	pendingChunkCount       int
	storedBytes, shareBytes int64
	// receivingBytes is shareBytes during the receive allowance, and else 0.
	receivingBytes int64
	// windowWaitTime is the sum of the chunks' waits in the window.
	windowWaitTime time.Duration
}

type transferKey struct{}

// Attach returns the context for the writes of t's chunks.
func (t *Transfer) Attach(ctx context.Context) context.Context {
	if t == nil {
		return ctx
	}
	return context.WithValue(ctx, transferKey{}, t)
}

func getTransfer(ctx context.Context) *Transfer {
	transfer, _ := ctx.Value(transferKey{}).(*Transfer)
	return transfer
}

// Close must be called after the last write of t has returned.
func (t *Transfer) Close() {
	t.update(func() {
		t.queue.removeWaiter(t)
		t.stopReceiveTimer()
	})
}

func (t *Transfer) getArrivalKey() arrivalKey {
	return arrivalKey{t.caller, maphash.String(arrivalSeed, t.request.Name)}
}

func (t *Transfer) isShort() bool {
	return t.request.BodyBytes > 0 && t.request.BodyBytes <= maxShortBodyBytes
}

func (t *Transfer) hasWaited() bool {
	return t != nil && t.admissionWaitTime >= senderCheckWait
}

// admit requires queue.mutex.
func (t *Transfer) admit() {
	allowance := receiveAllowance
	if t.queue.isCongested() && t.queue.total.backlogBytes > t.queue.receivingBytes {
		allowance = congestedReceiveAllowance
	}
	t.receiveTimer = time.AfterFunc(allowance, func() { t.update(t.endReceiveAllowance) })
	t.admissionWaitTime = time.Since(t.arrivalTime)
	t.updateShare()
	close(t.admitted)
}

func (t *Transfer) endReceiveAllowance() {
	if t.receiveTimer != nil {
		t.receiveTimer = nil
		t.queue.recordSlowSender(t.shareBytes)
	}
}

func (t *Transfer) stopReceiveTimer() {
	if t.receiveTimer != nil {
		t.receiveTimer.Stop()
		t.receiveTimer = nil
	}
}

// update calls change under queue.mutex, and admits the waiters for which that makes room.
func (t *Transfer) update(change func()) {
	if t == nil {
		return
	}
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	change()
	t.updateShare()
	t.queue.admitWaiters()
}

func (t *Transfer) updateShare() {
	earlierBytes := t.shareBytes
	switch {
	case t.receiveTimer == nil && t.pendingChunkCount == 0:
		t.shareBytes = 0
	case t.isShort():
		t.shareBytes = max(0, t.request.BodyBytes-t.storedBytes)
	default:
		t.shareBytes = longBodyShareBytes
	}
	t.queue.receivingBytes -= t.receivingBytes
	if t.receivingBytes = 0; t.receiveTimer != nil {
		t.receivingBytes = t.shareBytes
	}
	t.queue.receivingBytes += t.receivingBytes
	t.queue.addLoad(t.caller, queueLoad{
		admittedCount: int(min(t.shareBytes, 1) - min(earlierBytes, 1)), backlogBytes: t.shareBytes - earlierBytes,
	})
}

// recordChunkQueued returns two times by which the chunk advances in the window's queue: what a short body has already
// waited there, and the excess of the other callers.
func (t *Transfer) recordChunkQueued() (waitTime, excessTime time.Duration) {
	t.update(func() {
		t.stopReceiveTimer()
		if t.pendingChunkCount++; t.isShort() {
			waitTime = t.windowWaitTime
		}
		excessTime = t.queue.getExcessTime(t.caller)
	})
	return waitTime, excessTime
}

func (t *Transfer) recordChunkStarted(waitTime time.Duration) {
	t.update(func() {
		if t.windowWaitTime += waitTime; waitTime >= senderCheckWait {
			t.queue.congestionTime = time.Now()
		}
	})
}

func (t *Transfer) recordChunkEnded(size int, isStored bool) {
	t.update(func() {
		if t.pendingChunkCount--; isStored {
			t.storedBytes += int64(size)
			t.queue.stored.add(int64(size))
			t.queue.arrivals.remove(t.getArrivalKey())
		}
	})
}

// BodyChunk describes a write as one of the chunks of a request's body.
type BodyChunk struct {
	IsFirst bool
	// OnStart is called when a write that is large enough to queue begins its transfer.
	OnStart func()
}

type bodyChunkKey struct{}

// WithBodyChunk returns the context for the Write of chunk.
func WithBodyChunk(ctx context.Context, chunk BodyChunk) context.Context {
	return context.WithValue(ctx, bodyChunkKey{}, chunk)
}

func getBodyChunk(ctx context.Context) (chunk BodyChunk, isBodyChunk bool) {
	chunk, isBodyChunk = ctx.Value(bodyChunkKey{}).(BodyChunk)
	return chunk, isBodyChunk
}

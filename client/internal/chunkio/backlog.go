package chunkio

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// uploadQueueTimeout and maxTransferTime together are below the 60 s after which common S3 clients disconnect.
	uploadQueueTimeout = 45 * time.Second
	// maxBacklogTime is how long the link may need for the queued requests. It keeps the chunks of uploads far enough
	// from their deadlines that photos pass them.
	maxBacklogTime = 30 * time.Second
	// A request counts with at most maxBacklogShareBytes, so that a very large one shares the link.
	maxBacklogShareBytes = 16 << 20
	// The first minAdmittedUploadCount uploads may exceed the backlog. A client that is alone on a slow link would
	// otherwise use up the retries of its parallel parts.
	minAdmittedUploadCount = 2
	rateSampleDuration     = 3 * time.Second
)

// NewUploadID stands for the upload of a large put that has not been created yet.
const NewUploadID = math.MaxUint64

var errBacklogFull = protocol.Errorf(protocol.Code_OVERLOADED,
	"this client's link to the volumes needs over %v for the uploads that are already waiting", maxBacklogTime)

// BodyChunk describes a write as one of the chunks of a request's body.
type BodyChunk struct {
	UploadID uint64
	IsFirst  bool
	// BodyBytes is the size of the whole body, or 0 if it is unknown.
	BodyBytes int64
	// OnStart, if not nil, is called when a write that is large enough to queue begins its transfer.
	OnStart func()
}

type bodyChunkKey struct{}

// WithBodyChunk returns the context for the Write of chunk.
func WithBodyChunk(ctx context.Context, chunk BodyChunk) context.Context {
	return context.WithValue(ctx, bodyChunkKey{}, chunk)
}

func getBodyChunk(ctx context.Context) BodyChunk {
	chunk, _ := ctx.Value(bodyChunkKey{}).(BodyChunk)
	return chunk
}

// backlogShare is what a queued write contributes to the backlog.
type backlogShare struct {
	// uploadID is 0 for a whole object.
	uploadID uint64
	bytes    int64
	// isRefusable means that the request has stored nothing, and that its sender may time out in the queue.
	isRefusable bool
}

func (c BodyChunk) getBacklogShare(ctx context.Context) backlogShare {
	share := backlogShare{c.UploadID, maxBacklogShareBytes, c.IsFirst && disconnect.HasDetector(ctx)}
	if c.BodyBytes > 0 {
		share.bytes = min(c.BodyBytes, share.bytes)
	}
	return share
}

// backlog sums the shares of the writes that stay in the queue.
type backlog struct {
	remainingBytes int64
	// uploadIDs has the first minAdmittedUploadCount uploads.
	uploadIDs []uint64
}

// tryAdd fails only for a refusable share.
func (b *backlog) tryAdd(share backlogShare) bool {
	if len(b.uploadIDs) < minAdmittedUploadCount && !slices.Contains(b.uploadIDs, share.uploadID) {
		b.uploadIDs = append(b.uploadIDs, share.uploadID)
	}
	if share.isRefusable && share.bytes > b.remainingBytes && !slices.Contains(b.uploadIDs, share.uploadID) {
		return false
	}
	b.remainingBytes -= share.bytes
	return true
}

// saturatedRate measures the link while writes are queued. The zero value has no measurement.
type saturatedRate struct {
	startTime          time.Time
	initialStoredBytes int64
	sampleCount        int
	// samples has the last two rates, in bytes per second. A stall lowers only one, because a sample ends with a write.
	samples [2]float64
}

// recordWrite follows a write that was stored, and reports whether it has completed a sample.
func (r *saturatedRate) recordWrite(storedBytes int64) (hasNewSample bool) {
	if duration := time.Since(r.startTime); r.startTime.IsZero() {
		r.startTime, r.initialStoredBytes = time.Now(), storedBytes
	} else if hasNewSample = duration >= rateSampleDuration; hasNewSample {
		r.samples[r.sampleCount%len(r.samples)] = float64(storedBytes-r.initialStoredBytes) / duration.Seconds()
		r.startTime, r.initialStoredBytes, r.sampleCount = time.Now(), storedBytes, r.sampleCount+1
	}
	return hasNewSample
}

// refuseExcessWrites ends the refusable writes for which the backlog has no room, and returns the backlog of the rest.
// It returns nil if the link is not known to be saturated. The caller holds w.mutex.
func (w *window) refuseExcessWrites() *backlog {
	if w.rate.sampleCount < len(w.rate.samples) {
		return nil
	}
	kept := &backlog{remainingBytes: int64(slices.Max(w.rate.samples[:]) * maxBacklogTime.Seconds())}
	for _, entry := range w.queue {
		if !entry.share.isRefusable {
			kept.tryAdd(entry.share)
		}
	}
	w.queue = slices.DeleteFunc(w.queue, func(entry *windowEntry) bool {
		if !entry.share.isRefusable || kept.tryAdd(entry.share) {
			return false
		}
		entry.err = errBacklogFull
		close(entry.dequeued)
		return true
	})
	return kept
}

// CheckBacklog returns the refusal that the first chunk of a body would get now, so that the body need not be read.
func (w *Writer) CheckBacklog(ctx context.Context, uploadID uint64, bodyBytes int64) error {
	share := BodyChunk{UploadID: uploadID, IsFirst: true, BodyBytes: bodyBytes}.getBacklogShare(ctx)
	w.window.mutex.Lock()
	defer w.window.mutex.Unlock()
	if kept := w.window.refuseExcessWrites(); kept != nil && !kept.tryAdd(share) {
		return errBacklogFull
	}
	return nil
}

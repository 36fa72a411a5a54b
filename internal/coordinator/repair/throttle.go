package repair

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// minCopyCostBytes is charged for a smaller chunk, so that the rate also bounds disk operations and log entries.
	minCopyCostBytes = 32 << 10
	// A volume receives at most windowBytes at a time, a quarter of what the transaction manager admits for it, in at
	// most maxIncomingCopies copies.
	windowBytes       = 64 << 20
	maxIncomingCopies = 64
)

type volumeLimits struct {
	incomingWindow *semaphore.Weighted
	incomingBytes  *rate.Limiter
	outgoingBytes  *rate.Limiter
}

// throttle limits the copy traffic of each volume, so total repair throughput grows with the cluster.
type throttle struct {
	bytesPerSecond uint64

	mutex  sync.Mutex
	limits map[protocol.VolumeID]*volumeLimits
}

func newThrottle(bytesPerSecond uint64) *throttle {
	return &throttle{bytesPerSecond: bytesPerSecond, limits: map[protocol.VolumeID]*volumeLimits{}}
}

func (t *throttle) getLimits(id protocol.VolumeID) *volumeLimits {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.limits[id] == nil {
		// A burst of a tenth of a second absorbs timer granularity without a visible spike of traffic.
		burstBytes := int(min(t.bytesPerSecond/10, protocol.MaxChunkBytes))
		t.limits[id] = &volumeLimits{
			incomingWindow: semaphore.NewWeighted(windowBytes),
			incomingBytes:  rate.NewLimiter(rate.Limit(t.bytesPerSecond), burstBytes),
			outgoingBytes:  rate.NewLimiter(rate.Limit(t.bytesPerSecond), burstBytes),
		}
	}
	return t.limits[id]
}

// runCopy calls copyChunk once both volumes' limits allow a copy of sizeBytes.
func (t *throttle) runCopy(ctx context.Context, sourceID, destinationID protocol.VolumeID, sizeBytes int, copyChunk func() error) error {
	source, destination := t.getLimits(sourceID), t.getLimits(destinationID)
	weight := int64(max(sizeBytes, windowBytes/maxIncomingCopies))
	if err := destination.incomingWindow.Acquire(ctx, weight); err != nil {
		return err
	}
	defer destination.incomingWindow.Release(weight)
	burstBytes := source.outgoingBytes.Burst()
	for remaining := max(sizeBytes, minCopyCostBytes); remaining > 0; remaining -= burstBytes {
		for _, limiter := range []*rate.Limiter{source.outgoingBytes, destination.incomingBytes} {
			if err := limiter.WaitN(ctx, min(remaining, burstBytes)); err != nil {
				return err
			}
		}
	}
	return copyChunk()
}

package chunkio

import (
	"sync/atomic"
	"time"
)

// maxSlowTransferAge is the idle time after which the link may have recovered.
const maxSlowTransferAge = 5 * time.Second

// linkHistory holds what finished reads have shown about the link to the volumes. It is safe for concurrent use.
type linkHistory struct {
	// slowTransferTime is the time.Duration of the last slow transfer, or 0 if a fast read has followed it.
	slowTransferTime atomic.Int64
	// slowTransferEndTime is the end of that transfer, or nil.
	slowTransferEndTime atomic.Pointer[time.Time]
	// fastReadCount is the number of reads that succeeded within progressInterval.
	fastReadCount atomic.Uint64
}

func (h *linkHistory) recordRead(progress *readProgress, duration, pausedTime time.Duration, hasSucceeded bool) {
	if progress.isSlowTransfer() {
		h.slowTransferEndTime.Store(new(time.Now()))
		h.slowTransferTime.Store(int64(duration - pausedTime))
	} else if hasSucceeded && duration < progressInterval {
		if h.fastReadCount.Add(1); h.isSlow() {
			h.slowTransferTime.Store(0)
		}
	}
}

// getSlowTransferTime returns 0 if the last slow transfer is too old to describe a read that began at startTime.
func (h *linkHistory) getSlowTransferTime(startTime time.Time) time.Duration {
	if endTime := h.slowTransferEndTime.Load(); endTime == nil || startTime.Sub(*endTime) > maxSlowTransferAge {
		return 0
	}
	return time.Duration(h.slowTransferTime.Load())
}

func (h *linkHistory) isSlow() bool {
	return h.slowTransferTime.Load() != 0
}

// postponesHedge reports whether a hedge would only share a slow link. A cancelled reply is still sent.
func (h *linkHistory) postponesHedge(progress *readProgress, startTime time.Time, elapsed time.Duration) bool {
	progress.takeSample(elapsed, h.fastReadCount.Load())
	return !progress.isStalled(elapsed) && elapsed < slowLinkHedgeFactor*h.getSlowTransferTime(startTime)
}

package mirror

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// minLargeBytes is the size from which an object is streamed.
	minLargeBytes = 8 << 20
	maxLargeCount = 16
	maxSmallBytes = 128 << 20
)

// transferLimits bounds the content in transit, so that no copy waits for stallTimeout behind the others on a slow
// link. Large objects have their own bound, because they hold it for long.
type transferLimits struct {
	largeCount, smallBytes *semaphore.Weighted
}

func newTransferLimits() transferLimits {
	return transferLimits{semaphore.NewWeighted(maxLargeCount), semaphore.NewWeighted(maxSmallBytes)}
}

// acquire returns nil if ctx ends, or if a large object would have to wait and so occupy a worker.
func (l transferLimits) acquire(ctx context.Context, size int64) (release func()) {
	switch {
	case size >= minLargeBytes && l.largeCount.TryAcquire(1):
		return func() { l.largeCount.Release(1) }
	case size < minLargeBytes && l.smallBytes.Acquire(ctx, size) == nil:
		return func() { l.smallBytes.Release(size) }
	}
	return nil
}

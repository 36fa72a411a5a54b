package mirror

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	// minLargeBytes is the size from which an object is streamed.
	minLargeBytes = 8 << 20
	maxLargeCount = 16
	maxSmallBytes = 128 << 20
	// These numbers of visits may run under any limit, so that one hung visit does not block the others.
	minLargeCount = 2
	minSmallCount = 4

	// A visit that has stalled for congestedStallTime lowers its limit to 1/limitDivisor of the weight in transit. One
	// that succeeds without a stall of uncongestedStallTime raises it.
	congestedStallTime   = stallTimeout / 2
	uncongestedStallTime = stallTimeout / 6
	limitDivisor         = 8
)

// transferLimits bounds the content in transit, so that no copy waits for stallTimeout behind the others on a slow
// link. Large objects have their own bound, because they hold it for long.
type transferLimits struct {
	largeCount, smallBytes *adaptiveLimit
}

// releaseFunc ends a visit whose longest time without progress was stallTime.
type releaseFunc func(stallTime time.Duration, hasSucceeded bool)

func newTransferLimits() transferLimits {
	return transferLimits{newAdaptiveLimit(minLargeCount, maxLargeCount), newAdaptiveLimit(minSmallCount, maxSmallBytes)}
}

// acquire returns nil if ctx ends, or if a large object would have to wait and so occupy a worker.
func (l transferLimits) acquire(ctx context.Context, size int64) releaseFunc {
	if size >= minLargeBytes {
		return l.largeCount.tryAcquire(1)
	}
	return l.smallBytes.acquire(ctx, size)
}

// adaptiveLimit bounds the total weight of the running visits to what the link carries without long stalls.
type adaptiveLimit struct {
	minCount  int
	maxWeight int64
	// admissionLock lets one visit at a time wait for released.
	admissionLock *semaphore.Weighted
	released      async.Signal

	mutex                      sync.Mutex
	runningCount               int
	runningWeight, weightLimit int64
	// reductionCount identifies the visits that began under a higher limit, whose stalls do not describe this one.
	reductionCount int
	// needsSuccess is set from a reduction until a visit succeeds, so that an outage lowers the limit only once.
	needsSuccess bool
}

func newAdaptiveLimit(minCount int, maxWeight int64) *adaptiveLimit {
	return &adaptiveLimit{
		minCount: minCount, maxWeight: maxWeight, weightLimit: maxWeight,
		admissionLock: semaphore.NewWeighted(1), released: async.NewSignal(),
	}
}

// acquire admits visits in the order of their calls. It returns nil if ctx ends.
func (l *adaptiveLimit) acquire(ctx context.Context, weight int64) releaseFunc {
	if l.admissionLock.Acquire(ctx, 1) != nil {
		return nil
	}
	defer l.admissionLock.Release(1)
	for {
		if release := l.tryAcquire(weight); release != nil {
			return release
		}
		select {
		case <-l.released:
		case <-ctx.Done():
			return nil
		}
	}
}

// tryAcquire returns nil if the visit would have to wait.
func (l *adaptiveLimit) tryAcquire(weight int64) releaseFunc {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.runningCount >= l.minCount && l.runningWeight+weight > l.weightLimit {
		return nil
	}
	l.runningCount++
	l.runningWeight += weight
	reductionCount := l.reductionCount
	return func(stallTime time.Duration, hasSucceeded bool) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.needsSuccess = l.needsSuccess && !hasSucceeded
		switch {
		case stallTime >= congestedStallTime && reductionCount == l.reductionCount && !l.needsSuccess:
			l.weightLimit, l.needsSuccess = min(l.weightLimit, l.runningWeight/limitDivisor), true
			l.reductionCount++
		case stallTime < uncongestedStallTime && hasSucceeded && l.weightLimit < 2*l.runningWeight:
			l.weightLimit = min(l.weightLimit+weight, l.maxWeight)
		}
		l.runningCount--
		l.runningWeight -= weight
		l.released.Notify()
	}
}

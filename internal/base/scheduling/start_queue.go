package scheduling

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	// startsPerCore requests start between two polls. Fewer would shrink the batches of their calls.
	startsPerCore = 64
	// maxQueueTime is the wait that shows an overload. The queue is then bypassed, so that admission control sees all
	// requests and can refuse some.
	maxQueueTime = 800 * time.Millisecond
	// A bypass ends after a bypassReviewInterval with fewer arrivals than the queue had served in such a time, or after
	// maxBypassReviewCount of them.
	bypassReviewInterval = time.Second
	maxBypassReviewCount = 15
)

// StartQueue bounds the requests that start between two polls of the network. A backlog then waits before it is parsed,
// and the memory of the few requests in progress stays in the processor's cache. Requests that wait for other machines
// do not count, so it limits nothing while a core is idle. It never refuses a request, and is safe for concurrent use.
type StartQueue struct {
	ctx         context.Context
	waitForPoll func()
	// arrivalCount counts the requests since the last poll, including those that the poll has released.
	arrivalCount, startLimit atomic.Int64
	isBypassed               atomic.Bool

	mutex         sync.Mutex
	isDispatching bool
	waiters       fairQueue
	releasedCount int64
}

// NewStartQueue returns a queue that runs a goroutine only while requests arrive, or during a bypass until ctx ends.
func NewStartQueue(ctx context.Context, waitForPoll func()) *StartQueue {
	q := &StartQueue{ctx: ctx, waitForPoll: waitForPoll}
	q.updateStartLimit()
	return q
}

func (q *StartQueue) updateStartLimit() {
	q.startLimit.Store(int64(startsPerCore * runtime.GOMAXPROCS(0)))
}

// TryStart reports whether a request may start at once. If not, it must call WaitForStart.
func (q *StartQueue) TryStart() bool {
	count, limit := q.arrivalCount.Add(1), q.startLimit.Load()
	if count == limit/2 {
		// Without a backlog, this poll ends before the limit is reached.
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.startDispatcher()
	}
	return count <= limit || q.isBypassed.Load()
}

// WaitForStart returns when the request may start. Requests with different values of callerID are served round-robin.
func (q *StartQueue) WaitForStart(callerID uint64) {
	q.mutex.Lock()
	if q.isBypassed.Load() {
		q.mutex.Unlock()
		return
	}
	queued := &waiter{arrivalTime: time.Now(), releasedCount: q.releasedCount, released: make(chan struct{})}
	q.waiters.push(callerID, queued)
	q.startDispatcher()
	q.mutex.Unlock()
	<-queued.released
}

// startDispatcher requires the mutex.
func (q *StartQueue) startDispatcher() {
	if !q.isDispatching {
		q.isDispatching = true
		go q.dispatchRequests()
	}
}

func (q *StartQueue) dispatchRequests() {
	for isDispatching := true; isDispatching; {
		q.waitForPoll()
		var servedRate float64
		if isDispatching, servedRate = q.releaseWaiters(); q.isBypassed.Load() && isDispatching {
			q.waitForEndOfOverload(servedRate)
		}
	}
}

// releaseWaiters starts the requests of one poll. If one of them is overdue, it begins a bypass, releases all, and
// returns the number of starts per second during that request's wait.
func (q *StartQueue) releaseWaiters() (isDispatching bool, servedRate float64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateStartLimit()
	count, now := int64(0), time.Now()
	for ; !q.waiters.isEmpty() && (count < q.startLimit.Load() || q.isBypassed.Load()); count++ {
		next := q.waiters.pop()
		if wait := now.Sub(next.arrivalTime); wait >= maxQueueTime && !q.isBypassed.Swap(true) {
			servedRate = float64(q.releasedCount-next.releasedCount) / wait.Seconds()
		}
		close(next.released)
	}
	q.arrivalCount.Store(count)
	q.releasedCount += count
	q.isDispatching = count > 0
	return q.isDispatching, servedRate
}

func (q *StartQueue) waitForEndOfOverload(servedRate float64) {
	defer q.isBypassed.Store(false)
	for range maxBypassReviewCount {
		q.arrivalCount.Store(0)
		if !async.Sleep(q.ctx, bypassReviewInterval) ||
			float64(q.arrivalCount.Load()) < servedRate*bypassReviewInterval.Seconds() {
			return
		}
	}
}

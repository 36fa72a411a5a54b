package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// maxHoldTime outlasts an election. With MaxWaitTime and protocol.UnavailableTimeout it stays below
	// protocol.RefusalDeadline. It also keeps the rate of writes from falling below that of their arrival.
	maxHoldTime = 600 * time.Millisecond
	// maxResumptionTime after an election, a remaining queue is an overload, which the limiters handle.
	maxResumptionTime = 3 * time.Second
	// A count is high above twice its mean plus countSlack.
	countSlack = 16
	// meanWeight is the weight of each completed write in the means.
	meanWeight = 1.0 / 256
	// limitStep changes the limit after each completed write, and so by that fraction in each round trip.
	limitStep = 0.25
)

// writeGate holds writes while they are stalled, and then releases them in order. If they all resumed at once, they
// would take the CPU from the gets, whose backlog would lower the throughput of both (journal/resuming-writes.md).
type writeGate struct {
	// areWritesStalled and hasRecentFailover are those of Signals. If either is nil, the gate holds nothing.
	areWritesStalled, hasRecentFailover func() bool

	mutex        sync.Mutex
	runningCount int
	// The means are those of the active requests at the ends of writes, while the gate was open.
	meanWriteCount, meanReadCount float64
	// limit bounds runningCount, and is 0 while the gate is open.
	limit float64
	// silenceTime is when writes were last seen to be stalled.
	silenceTime time.Time
	waiters     waiterQueue
}

func computeHighCount(meanCount float64) float64 {
	return 2*meanCount + countSlack
}

// startWrite never refuses: the write proceeds after maxHoldTime, or when ctx ends.
func (g *writeGate) startWrite(ctx context.Context) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.review(); g.limit == 0 || float64(g.runningCount) < g.limit {
		g.runningCount++
		return
	}
	timeout := maxHoldTime
	if ticket := getTicket(ctx); ticket != nil {
		timeout = min(timeout, ticket.getRemainingWait())
	}
	queued := g.waiters.add(time.Now().Add(timeout))
	g.mutex.Unlock()
	select {
	case <-queued.result:
		g.mutex.Lock()
		return
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	if g.mutex.Lock(); len(queued.result) == 0 {
		g.waiters.remove(queued)
		g.runningCount++
	}
}

// endWrite raises the limit unless readCount, the number of active reads, shows that they are delayed.
func (g *writeGate) endWrite(readCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.limit == 0:
		g.meanWriteCount += meanWeight * (float64(g.runningCount) - g.meanWriteCount)
		g.meanReadCount += meanWeight * (float64(readCount) - g.meanReadCount)
	case float64(readCount) <= computeHighCount(g.meanReadCount):
		g.limit += limitStep
	default:
		g.limit = max(g.limit-limitStep, computeHighCount(g.meanWriteCount))
	}
	g.runningCount--
	g.review()
}

// review closes or opens the gate, and releases the waiters that the limit allows. It requires the mutex.
func (g *writeGate) review() {
	switch {
	case g.areWritesStalled == nil || g.hasRecentFailover == nil:
	case g.areWritesStalled():
		g.limit, g.silenceTime = computeHighCount(g.meanWriteCount), time.Now()
	case g.limit > 0 &&
		(g.waiters.Len() == 0 || !g.hasRecentFailover() || time.Since(g.silenceTime) > maxResumptionTime):
		g.limit = 0
	}
	for ; g.waiters.Len() > 0 && (g.limit == 0 || float64(g.runningCount) < g.limit); g.runningCount++ {
		g.waiters.answerFirst(1, true)
	}
}

package admission

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minLimit = 64
	// Outside an overload, the limit is normalHorizon of the recent throughput, which covers an election.
	normalHorizon = 1200 * time.Millisecond
	// Under a new leader, a request that has waited MaxWaitTime is admitted up to recoveryHorizon, which is below
	// protocol.UnavailableTimeout.
	recoveryHorizon = 2500 * time.Millisecond
	// A caller below its share of the throughput may hold maxShareBacklog times the limit, because its requests wait
	// behind those that were admitted before an overload lowered the limit.
	maxShareBacklog = int(normalHorizon / overloadHorizon)
	// Writes count as at most maxWritePercent of the limit of all requests, which keeps reads going while writes wait
	// for slow or missing volumes.
	maxWritePercent = 75
)

// scope is the set of requests that a limiter counts.
type scope int

const (
	allRequests scope = iota
	onlyWrites
	scopeCount
)

// limiter bounds the requests that wait for the cluster by the number that it has recently served in a fixed time. The
// queueing delay then stays below the timeouts whatever the cluster's capacity. Latency is not its signal, because
// that cannot tell an election or a slow link from an overload.
type limiter struct {
	controller *Controller
	scope      scope
	// isFull, if not nil, reports that the active requests have used up another resource.
	isFull func() bool
	// getSchedulingDelay, if not nil, is the signal of cpu.
	getSchedulingDelay func() time.Duration
	// hasRecentFailover, if not nil, is Signals.HasRecentFailover.
	hasRecentFailover func() bool
	// peer is the controller's other limiter.
	peer *limiter
	// The remaining fields of this group are for the peer, and as of the last sample.
	lastRate                 atomic.Int64
	hasWaiters, isOverloaded atomic.Bool

	mutex        sync.Mutex
	activeCounts [kindCount]int
	// servedCount belongs to the sample that began at sampleTime.
	servedCount int64
	sampleTime  time.Time
	history     throughputHistory
	recentRate  float64
	// recoveryRate is the highest recentRate under a new leader, which includes that before its election, or else 0.
	recoveryRate float64
	backlog      backlogHistory
	queue        standingQueue
	cpu          cpuLimit
	overload     overload
	shares       shareTable
	waiters      waiterQueue
}

// computeLimit returns the number of requests that are served within horizon at rate.
func computeLimit(rate float64, horizon time.Duration) int {
	return max(minLimit, int(rate*horizon.Seconds()))
}

func (l *limiter) getLimit() int {
	switch {
	case l.scope == onlyWrites && l.peer.isOverloaded.Load():
		// The common limit refuses reads and writes alike. A write passes a shared queue several times, so a short limit
		// of its own would leave the cluster to the reads. The second term keeps a burst of commits from raising it.
		return min(l.getNormalLimit(), computeLimit(l.recentRate, normalHorizon+MaxWaitTime))
	case l.overload.isActive():
		return computeLimit(l.overload.peakRate, l.overload.horizon)
	case l.cpu.isActive():
		return l.cpu.limit
	case l.queue.isActive():
		return l.queue.getLimit()
	case l.queue.isCatchingUp, l.scope == onlyWrites && l.peer.hasWaiters.Load():
		// At the common limit, writes take normalHorizon, so their own would bind by chance.
		return max(l.getNormalLimit(), computeLimit(l.recentRate, normalHorizon+MaxWaitTime))
	default:
		return l.getNormalLimit()
	}
}

func (l *limiter) getNormalLimit() int {
	// The newest samples let the limit of a new client grow with each round trip.
	newestRate := float64(max(l.servedCount, l.history[0])) / sampleInterval.Seconds()
	return computeLimit(max(l.recentRate, newestRate), normalHorizon)
}

// isRecovering reports whether the backlog may be due to an election. Its senders then catch up faster than the cluster
// serves, so it stands, grows and takes all CPU time as that of an overload does. Only its size tells them apart.
func (l *limiter) isRecovering() bool {
	return l.recoveryRate > 0 && l.countFreeSlots(computeLimit(l.recoveryRate, recoveryHorizon)) > 0
}

// hasSteadyBacklog reports whether the backlog is the closed loop of one caller: it has not grown for half a second,
// and the cluster serves an admitted request within recoveryHorizon.
func (l *limiter) hasSteadyBacklog() bool {
	const halfCount = samplesPerSecond / 2
	return len(l.shares.loads) <= 1 && l.backlog[0] <= maxStandingWaiterCount &&
		minStandingFraction*float64(l.backlog[0]) <= float64(l.backlog[halfCount]) &&
		l.countFreeSlots(int(2*l.history.countServed(0, halfCount)*recoveryHorizon.Seconds())) > 0
}

func (l *limiter) getWriteRate() float64 {
	if l.scope == onlyWrites {
		return l.history.getRate(0)
	}
	return float64(l.peer.lastRate.Load())
}

// countActive returns the active requests that count against limit.
func (l *limiter) countActive(limit int) int {
	switch maxWriteCount := limit * maxWritePercent / 100; {
	case l.scope == onlyWrites:
		return l.activeCounts[Write]
	case l.activeCounts[Write] > 0 && l.peer.isOverloaded.Load():
		// Reads do not get the part of refused writes, or their queue would slow the writes down further.
		return l.activeCounts[Read] + maxWriteCount
	default:
		return l.activeCounts[Read] + min(l.activeCounts[Write], maxWriteCount)
	}
}

// countFreeSlots returns how many more requests limit allows.
func (l *limiter) countFreeSlots(limit int) int {
	if l.isFull != nil && l.isFull() {
		return 0
	}
	return limit - l.countActive(limit)
}

func (l *limiter) admit(ctx context.Context, ticket *Ticket) bool {
	load, now := ticket.caller.getLoad(l), time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.takeSamples(now)
	l.shares.recordArrival(load)
	switch limit, earlier := l.getLimit(), ticket.decisions[l.scope].Load(); {
	case earlier != undecided:
		return earlier == admitted
	case l.countFreeSlots(limit) > l.waiters.Len(), l.shares.isBelowShare(load, limit, l.recentRate):
		return ticket.recordDecision(l.scope, true)
	case l.overload.isActive():
		l.recordRefusal(now)
		return ticket.recordDecision(l.scope, false)
	default:
		defer ticket.recordWait(now)
		return ticket.recordDecision(l.scope, l.waitForSlot(ctx, now, ticket.getRemainingWait()))
	}
}

// waitForSlot releases the mutex while it waits.
func (l *limiter) waitForSlot(ctx context.Context, now time.Time, timeout time.Duration) bool {
	queued := l.waiters.add(now.Add(timeout))
	l.mutex.Unlock()
	select {
	case isAdmitted := <-queued.result:
		l.mutex.Lock()
		return isAdmitted
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	now = time.Now()
	l.mutex.Lock()
	if l.takeSamples(now); len(queued.result) > 0 {
		return <-queued.result
	}
	switch l.waiters.remove(queued); {
	case ctx.Err() != nil:
	case l.isRecovering(), l.hasSteadyBacklog():
		return true
	case l.cpu.isActive() && (len(l.shares.loads) > 1 || l.waiters.Len() > maxStandingWaiterCount):
		// No overload begins: refusing at once would let the senders return sooner, and take the CPU from the others.
	case (l.cpu.isActive() || l.queue.isActive()) && l.countFreeSlots(l.getNormalLimit()) > 0:
		return true // Below the normal limit, these limits only delay a request.
	case timeout == MaxWaitTime:
		l.recordRefusal(now)
	}
	return false
}

// recordRefusal begins or extends an overload, in which no request waits.
func (l *limiter) recordRefusal(now time.Time) {
	l.overload.recordRefusal(now, l.recentRate, l.getWriteRate())
	l.queue.end()
	l.cpu = cpuLimit{}
	l.waiters.answerFirst(l.waiters.Len(), false)
}

// admitWaiters admits at most maxCount requests. They become active only later, a write once its body has arrived.
func (l *limiter) admitWaiters(maxCount int) {
	if l.waiters.Len() > 0 {
		l.waiters.answerFirst(min(maxCount, l.waiters.Len(), l.countFreeSlots(l.getLimit())), true)
	}
}

// takeSamples ends the samples that are complete at now. Requests call it, so an idle limiter needs no timer.
func (l *limiter) takeSamples(now time.Time) {
	sampleCount := int(now.Sub(l.sampleTime) / sampleInterval)
	if sampleCount <= 0 {
		return
	}
	if l.sampleTime = l.sampleTime.Add(time.Duration(sampleCount) * sampleInterval); sampleCount > len(l.history) {
		l.sampleTime = now
	}
	activeCount := l.countActive(l.getLimit())
	for range min(sampleCount, len(l.history)+1) {
		l.history.addSample(l.servedCount)
		l.backlog.addSample(activeCount + l.waiters.Len())
		l.servedCount = 0
	}
	l.recentRate = l.history.getRecentRate()
	if l.recoveryRate = max(l.recoveryRate, l.recentRate); l.hasRecentFailover == nil || !l.hasRecentFailover() {
		l.recoveryRate = 0
	}
	l.shares.update(math.Pow(arrivalDecay, float64(sampleCount)), l.recentRate)
	if l.overload.review(now, l.history.getRate(0), l.getWriteRate(), activeCount); !l.overload.isActive() {
		l.reviewBacklog(backlogSample{
			time: now, activeCount: activeCount, waitingCount: l.waiters.Len(), hasSeveralCallers: len(l.shares.loads) > 1,
			rate: l.history.getRate(0), recentRate: l.recentRate,
		})
	}
	l.admitWaiters(math.MaxInt)
	l.lastRate.Store(int64(l.history.getRate(0)))
	l.hasWaiters.Store(l.waiters.Len() > 0)
	l.isOverloaded.Store(l.overload.isActive())
}

// reviewBacklog lowers the limit, or begins an overload that no wait of MaxWaitTime has shown yet.
func (l *limiter) reviewBacklog(sample backlogSample) {
	if l.getSchedulingDelay != nil {
		if l.cpu.review(l.getSchedulingDelay(), sample); l.cpu.isActive() {
			l.queue.end()
			return
		}
	}
	isAboveLimit := sample.countRequests() > computeLimit(sample.recentRate, normalHorizon)
	isOverload := l.queue.review(sample) || isAboveLimit && l.backlog.isGrowingAtFullThroughput(&l.history)
	if isOverload && !l.isRecovering() {
		l.recordRefusal(sample.time)
	}
}

func (l *limiter) recordStart(caller *Caller, kind Kind) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeCounts[kind]++
	caller.getLoad(l).activeCount++
}

// recordEnd returns the number of reads that remain active.
func (l *limiter) recordEnd(caller *Caller, kind Kind, wasServed bool) (readCount int) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.takeSamples(now)
	l.activeCounts[kind]--
	caller.getLoad(l).activeCount--
	if wasServed {
		l.servedCount++
	}
	// One waiter replaces the request, and another follows a growing limit.
	l.admitWaiters(2)
	return l.activeCounts[Read]
}

func (l *limiter) recordOverload() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recordRefusal(time.Now())
}

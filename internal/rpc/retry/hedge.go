package retry

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// A call is hedged after hedgeLatencyFactor times the mean latency, within these bounds.
	minHedgeDelay      = 10 * time.Millisecond
	maxHedgeDelay      = 120 * time.Millisecond
	hedgeLatencyFactor = 4
	// An eager Hedger sends its first hedge after eagerLatencyFactor times the mean latency plus eagerExtraDelay.
	eagerLatencyFactor = 2
	eagerExtraDelay    = 2 * time.Millisecond
	// A backlog at all targets raises the latency of accepted replies, of which up to maxBacklogLatency counts. A hedge
	// before backlogLatencyFactor times their mean would only use the capacity that drains the backlog.
	maxBacklogLatency    = time.Second
	backlogLatencyFactor = 2
	// latencySmoothing is the reciprocal of a sample's weight in the mean latency.
	latencySmoothing = 32
)

// Hedger holds the history that the hedged calls of one kind share. The zero value is ready to use.
type Hedger struct {
	// IsEager suits calls that are cheap to repeat. A target that loses to the earlier hedge is not suspected for it.
	IsEager bool
	// eagerBudget keeps early hedges from using up those that leave a failed target.
	eagerBudget Budget
	budget      Budget
	meanLatency atomic.Int64
	// meanBacklogLatency is meanLatency with the higher bound on each sample.
	meanBacklogLatency atomic.Int64
	hedgeCount         atomic.Uint64
	waiters            WaiterPool
}

// CountHedges returns the number of calls that were started because an earlier one was slow.
func (h *Hedger) CountHedges() uint64 {
	return h.hedgeCount.Load()
}

func (h *Hedger) getDelay() time.Duration {
	return min(max(hedgeLatencyFactor*time.Duration(h.meanLatency.Load()), minHedgeDelay), maxHedgeDelay)
}

// getFirstDelay returns the time until the first hedge of a call whose others follow at intervals of delay.
func (h *Hedger) getFirstDelay(delay time.Duration) time.Duration {
	if !h.IsEager {
		return delay
	}
	return min(eagerLatencyFactor*time.Duration(h.meanLatency.Load())+eagerExtraDelay, delay)
}

// recordSuccess may lose a concurrent sample, which does not bias the mean.
func (h *Hedger) recordSuccess(latency time.Duration) {
	mean := h.meanLatency.Load()
	h.meanLatency.Store(mean + (int64(min(latency, maxHedgeDelay))-mean)/latencySmoothing)
	mean = h.meanBacklogLatency.Load()
	h.meanBacklogLatency.Store(mean + (int64(min(latency, maxBacklogLatency))-mean)/latencySmoothing)
	h.budget.RecordSuccess()
	h.eagerBudget.RecordSuccess()
}

// isWithinBacklog reports whether elapsed is usual for the calls that succeed at present.
func (h *Hedger) isWithinBacklog(elapsed time.Duration) bool {
	return elapsed < backlogLatencyFactor*time.Duration(h.meanBacklogLatency.Load())
}

// HedgedCall is a read that any of several targets can serve.
type HedgedCall[Response any] struct {
	// Targets must not be empty. They are tried by Rank, and then in cyclic order from Affinity.
	Targets  []*Health
	Affinity uint64
	// TransferTime is added to the hedge delay, for a large reply.
	TransferTime time.Duration
	Timeout      time.Duration
	// SpentTime is the part of Timeout that earlier calls of the same request have used.
	SpentTime time.Duration
	// PausedTime, if not nil, receives from a failed Run the time for which this process was paused, which no timeout
	// counts.
	PausedTime *time.Duration
	// ExtendsTimeout, if not nil, reports whether the call goes on although elapsed exceeds Timeout.
	ExtendsTimeout func(elapsed time.Duration) bool
	// PostponesHedge, if not nil, is called after every hedge delay, and reports whether a hedge would only add load.
	PostponesHedge func(elapsed time.Duration) bool
	// SilenceTimeout, if not 0, replaces Timeout while no target answers probes, which tells an outage from a slow
	// transfer.
	SilenceTimeout time.Duration
	// GetSendTime, if not nil, is for a first attempt that is held back briefly. It returns the time of its release, or
	// the present time until then. Latencies and hedge delays count from that.
	GetSendTime func() time.Time
	// Start calls a target, with the contract of rpc.Method.Start.
	Start func(targetIndex int, callback func(Response, *buffer.Buffer, error)) rpc.Call
	// Verify runs on the caller's goroutine. It returns nil to accept a reply, or the reason to try another target.
	Verify func(Reply[Response]) error
	// IsPermanent, if not nil, identifies the reasons that describe the requested data instead of the target's health.
	IsPermanent func(error) bool
}

// Run returns the first accepted reply, whose payload the caller releases. It calls the next target when one fails
// or is slow. It fails when all targets have, after a timeout, or when ctx ends.
func (c *HedgedCall[Response]) Run(ctx context.Context, hedger *Hedger) (Reply[Response], error) {
	startTime, delay := time.Now(), hedger.getDelay()+c.TransferTime
	firstDelay, stopwatch := hedger.getFirstDelay(delay), async.StartStopwatch()
	getElapsed := func() time.Duration {
		elapsed := stopwatch.GetElapsed(delay)
		if c.PausedTime != nil {
			*c.PausedTime = time.Since(startTime) - elapsed
		}
		return elapsed
	}
	isEarly := firstDelay < delay
	waiter := hedger.waiters.Get(len(c.Targets), firstDelay)
	defer hedger.waiters.Release(waiter)
	attempts := newAttemptSet(c.Targets, c.Affinity, waiter.attempts)
	defer attempts.cancelPending()
	firstIndex, sendTime, isHeld := attempts.findUncalled(), startTime, c.GetSendTime != nil
	for c.startAttempt(attempts, firstIndex, waiter); attempts.hasPending(); {
		reply, hasReply := WaitForReply[Response](ctx, waiter)
		if isHeld {
			sendTime = attempts.postponeStart(firstIndex, c.GetSendTime())
			isHeld = !hasReply && ctx.Err() == nil && waiter.resetTickerIfPositive(firstDelay-time.Since(sendTime))
		}
		switch {
		case isHeld:
		case hasReply:
			latency := attempts.finish(reply.TargetIndex)
			err := c.Verify(reply)
			if err == nil {
				attempts.updateHealths(reply.TargetIndex, latency < delay, time.Since(sendTime) >= delay)
				hedger.recordSuccess(latency)
				return reply, nil
			}
			reply.Payload.Release()
			attempts.recordFailure(reply.TargetIndex, err, c.IsPermanent != nil && c.IsPermanent(err))
			c.startAttempt(attempts, attempts.findUncalled(), waiter)
		case ctx.Err() != nil:
			return Reply[Response]{}, async.GetContextError(ctx)
		case isEarly:
			isEarly = false
			waiter.ticker.Reset(delay - firstDelay)
			index := attempts.findUncalled()
			if len(waiter.Replies) == 0 && index >= 0 && hedger.eagerBudget.TryRetry() {
				hedger.hedgeCount.Add(1)
				c.startAttempt(attempts, index, waiter)
			}
		default:
			waiter.ticker.Reset(delay)
			elapsed := getElapsed()
			if err := c.checkTimeouts(attempts, elapsed); err != nil {
				return Reply[Response]{}, appendError(attempts.joinFailures(), err)
			}
			if c.PostponesHedge != nil && c.PostponesHedge(elapsed) || hedger.isWithinBacklog(elapsed) {
				continue
			}
			index := attempts.findHedgeTarget()
			if len(waiter.Replies) == 0 && index >= 0 && (attempts.areUnresponsive() || hedger.budget.TryRetry()) {
				hedger.hedgeCount.Add(1)
				c.startAttempt(attempts, index, waiter)
			}
		}
	}
	getElapsed()
	return Reply[Response]{}, attempts.joinFailures()
}

func (c *HedgedCall[Response]) checkTimeouts(attempts attemptSet, elapsed time.Duration) error {
	if c.SpentTime+elapsed >= c.Timeout && (c.ExtendsTimeout == nil || !c.ExtendsTimeout(elapsed)) {
		return fmt.Errorf("no reply within %v", c.Timeout)
	}
	// areSilent starts the probes, which then have half of SilenceTimeout to succeed.
	isSilent := c.SilenceTimeout > 0 && elapsed >= c.SilenceTimeout/2 && attempts.areSilent(c.SilenceTimeout)
	if isSilent && elapsed >= c.SilenceTimeout {
		return fmt.Errorf("no reply to calls or probes within %v", c.SilenceTimeout)
	}
	return nil
}

// startAttempt does nothing if index is -1.
func (c *HedgedCall[Response]) startAttempt(attempts attemptSet, index int, waiter *Waiter) {
	if index < 0 {
		return
	}
	started := &attempts.attempts[index]
	started.startTime, started.isPending, started.isRepeatable = time.Now(), true, false
	started.call = c.Start(index, NewCallback[Response](waiter, index))
}

// appendError is errors.Join with a message of one line.
func appendError(earlier, err error) error {
	if earlier == nil {
		return err
	}
	return fmt.Errorf("%w; %w", earlier, err)
}

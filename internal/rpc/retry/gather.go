package retry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

// ErrHedgeDue ends a GatherCall that has a fallback, when a target is slow and no other can replace it.
var ErrHedgeDue = errors.New("a target is slow")

// GatherCall is a read that needs the replies of any RequiredCount targets. Targets are tried in the order of their
// indexes, except that slow and suspected ones come last. Affinity and distance have no effect.
type GatherCall[Response any] struct {
	HedgedCall[Response]
	RequiredCount int
	// HasFallback means that the caller can hedge by other means once all targets have been called.
	HasFallback bool
}

// Run stores RequiredCount accepted replies in accepted, by target index. The caller releases their payloads, also
// after an error. Run calls a further target for each that fails or is slow, and fails once too few are left.
func (c *GatherCall[Response]) Run(ctx context.Context, hedger *Hedger, accepted []Reply[Response]) error {
	startTime, delay, stopwatch := time.Now(), hedger.getDelay()+c.TransferTime, async.StartStopwatch()
	waiter := hedger.waiters.Get(len(c.Targets), delay)
	defer hedger.waiters.Release(waiter)
	attempts := newAttemptSet(c.Targets, 0, waiter.attempts)
	defer attempts.cancelPending()
	for range c.RequiredCount {
		c.startAttempt(attempts, attempts.findUncalledInOrder(), waiter)
	}
	for missingCount := c.RequiredCount; attempts.countPending() >= missingCount; {
		reply, hasReply := WaitForReply[Response](ctx, waiter)
		if ctx.Err() != nil {
			reply.Payload.Release()
			return async.GetContextError(ctx)
		}
		if !hasReply {
			elapsed := stopwatch.GetElapsed(delay)
			if c.PausedTime != nil {
				*c.PausedTime = time.Since(startTime) - elapsed
			}
			if err := c.startHedges(attempts, hedger, waiter, missingCount, elapsed); err != nil {
				return appendError(attempts.joinFailures(), err)
			}
			continue
		}
		latency := attempts.finish(reply.TargetIndex)
		if err := c.Verify(reply); err != nil {
			reply.Payload.Release()
			attempts.recordFailure(reply.TargetIndex, err, c.IsPermanent != nil && c.IsPermanent(err))
			c.startAttempt(attempts, attempts.findUncalledInOrder(), waiter)
			continue
		}
		accepted[reply.TargetIndex], missingCount = reply, missingCount-1
		attempts.updateHealths(reply.TargetIndex, latency < delay, missingCount == 0 && time.Since(startTime) >= delay)
		if missingCount == 0 {
			hedger.recordSuccess(latency)
			return nil
		}
	}
	return appendError(attempts.joinFailures(), fmt.Errorf("fewer than %d targets have answered", c.RequiredCount))
}

// startHedges calls up to missingCount further targets, unless it returns the error that ends the call.
func (c *GatherCall[Response]) startHedges(
	attempts attemptSet, hedger *Hedger, waiter *Waiter, missingCount int, elapsed time.Duration,
) error {
	if err := c.checkTimeouts(attempts, elapsed); err != nil {
		return err
	}
	if c.PostponesHedge != nil && c.PostponesHedge(elapsed) || len(waiter.Replies) > 0 {
		return nil
	}
	for range missingCount {
		index := attempts.findUncalledInOrder()
		if index < 0 {
			index = attempts.findHedgeTarget()
		}
		if index < 0 && !c.HasFallback || !attempts.areUnresponsive() && !hedger.budget.TryRetry() {
			break
		}
		if hedger.hedgeCount.Add(1); index < 0 {
			attempts.suspectPending()
			return ErrHedgeDue
		}
		c.startAttempt(attempts, index, waiter)
	}
	return nil
}

// findUncalledInOrder is findUncalled for targets whose order matters more than their distance.
func (s attemptSet) findUncalledInOrder() int {
	bestIndex, bestRank := -1, RankSuspected+1
	for index, target := range s.targets {
		if !s.attempts[index].startTime.IsZero() {
			continue
		}
		if rank := (Ranking{}).GetRank(target); rank < RankSlow {
			return index
		} else if rank < bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	return bestIndex
}

func (s attemptSet) countPending() (count int) {
	for index := range s.attempts {
		if s.attempts[index].isPending {
			count++
		}
	}
	return count
}

func (s attemptSet) suspectPending() {
	for index := range s.attempts {
		if s.attempts[index].isPending {
			s.targets[index].MarkSuspected()
		}
	}
}

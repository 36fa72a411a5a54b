package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// delayedCallTimeout is how long a call waits for its reply before the router polls for a newer leader.
const delayedCallTimeout = 50 * time.Millisecond

// maxWaitInterval bounds each wait of a call, so that a longer one reveals a pause of this process.
const maxWaitInterval = 250 * time.Millisecond

const noTimeout time.Duration = math.MaxInt64

var errLeaderReplaced = errors.New("leader was replaced before it replied")

// CallLeader calls method on the leader, and again as soon as any coordinator names a newer one. It gives up after
// protocol.UnavailableTimeout without a usable leader; only ctx bounds a call that is pending at a live leader.
//
// When it gives up, the error has Code_OUTCOME_UNKNOWN if any attempt may have been executed, else Code_UNAVAILABLE.
// Code_OVERLOADED, Code_TOO_FEW_VOLUMES and Code_CLUSTER_FULL also mean that no attempt was executed.
func CallLeader[Request, Response rpc.Message](
	ctx context.Context, router *Router, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	return CallLeaderWithTimeout(ctx, router, method, request, noTimeout)
}

// CallLeaderWithTimeout is CallLeader that also gives up after timeout on a live leader, which may be unable to commit.
// Unlike a deadline of ctx, it costs a call that is answered promptly no timer and no allocation.
func CallLeaderWithTimeout[Request, Response rpc.Message](
	ctx context.Context, router *Router, method rpc.Method[Request, Response], request Request, timeout time.Duration,
) (Response, error) {
	return callLeader(ctx, router, timeout,
		func(leader *leaderState, callback func(Response, *buffer.Buffer, error)) rpc.Call {
			return method.Start(leader.peer, request, nil, callback)
		})
}

// NotifyLeader sends a hint to the known leader, if any, without waiting. It arrives before later Control calls.
func NotifyLeader[Request, Response rpc.Message](
	router *Router, method rpc.Method[Request, Response], request Request,
) {
	leader := router.leader.Load()
	if leader.address == "" {
		router.RequestViews()
		return
	}
	method.Start(leader.peer, request, nil, func(_ Response, _ *buffer.Buffer, err error) {
		if err != nil {
			router.RequestViews()
		}
	})
}

type startFunc[Response any] func(leader *leaderState, callback func(Response, *buffer.Buffer, error)) rpc.Call

// leaderCall is the state that the attempts of one call share.
type leaderCall struct {
	router    *Router
	stopwatch async.Stopwatch
	timeout   time.Duration
	// firstFailureTime is a reading of stopwatch, or nil.
	firstFailureTime *time.Duration
	mayHaveExecuted  bool
	backoff          retry.Backoff
}

func callLeader[Response any](
	ctx context.Context, router *Router, timeout time.Duration, start startFunc[Response],
) (Response, error) {
	call := leaderCall{router: router, stopwatch: async.StartStopwatch(), timeout: timeout}
	for {
		leader, err := call.waitForLeader(ctx)
		if err == nil {
			reply := runAttempt(ctx, &call, leader, start)
			if !call.isRetryable(reply.Err) {
				if call.mayHaveExecuted {
					reply.Err = cmp.Or(findUncertainRefusal(reply.Response, reply.Err), reply.Err)
				}
				return reply.Response, reply.Err
			}
			err = call.prepareRetry(ctx, leader, reply.Err)
		}
		if err != nil {
			var zero Response
			return zero, newAbandonedError(err, call.mayHaveExecuted)
		}
	}
}

func (c *leaderCall) waitForLeader(ctx context.Context) (*leaderState, error) {
	for {
		switch leader := c.router.leader.Load(); {
		case ctx.Err() != nil:
			return nil, async.GetContextError(ctx)
		case leader.address != "":
			return leader, nil
		case leader.hasWrongSecret:
			c.router.RequestViews()
			return nil, rpc.ErrWrongSecret
		default:
			if _, err := waitWithPolls(ctx, c, leader, nil); !errors.Is(err, errLeaderReplaced) {
				return nil, err
			}
		}
	}
}

func runAttempt[Response any](
	ctx context.Context, call *leaderCall, leader *leaderState, start startFunc[Response],
) retry.Reply[Response] {
	waiter := call.router.waiters.Get(1, delayedCallTimeout)
	defer call.router.waiters.Release(waiter)
	attempt := start(leader, retry.NewCallback[Response](waiter, 0))
	// The common case selects on no channel that calls share, and so takes no shared lock.
	if reply, hasReply := retry.WaitForReply[Response](ctx, waiter); hasReply {
		return reply
	}
	reply, err := waitWithPolls(ctx, call, leader, waiter.Replies)
	if err != nil {
		attempt.Cancel()
		// The attempt may have executed, so the result must not wrap the code of another call, such as an unsent poll.
		return retry.Reply[Response]{Err: errors.New(err.Error())}
	}
	return retry.AcceptReply[Response](waiter, reply)
}

// waitWithPolls keeps the router polling until a reply arrives. It fails if leader is replaced or the call has to give
// up.
func waitWithPolls(
	ctx context.Context, call *leaderCall, leader *leaderState, replies <-chan retry.Reply[any],
) (reply retry.Reply[any], err error) {
	router := call.router
	router.delayedCallCount.Add(1)
	defer router.delayedCallCount.Add(-1)
	router.RequestViews()
	for call.getRemainingTime() > 0 {
		select {
		case reply = <-replies:
			return reply, nil
		case <-leader.replaced:
			// Another call's failure says nothing about a pending attempt, until there is a different leader or relay.
			successor := router.leader.Load()
			if replies == nil || successor.term != leader.term || successor.relay != nil && successor.relay != leader.relay {
				return reply, fmt.Errorf("term %d: %w", leader.term, errLeaderReplaced)
			}
			leader = successor
		case <-ctx.Done():
			return reply, async.GetContextError(ctx)
		case <-router.closed:
			return reply, ErrClosed
		case <-time.After(min(call.getRemainingTime(), maxWaitInterval)):
		}
	}
	if call.getElapsed() >= call.timeout {
		return reply, fmt.Errorf("leader did not reply within %v", call.timeout)
	}
	return reply, router.newNoLeaderError()
}

func (c *leaderCall) getElapsed() time.Duration {
	return c.stopwatch.GetElapsed(maxWaitInterval)
}

// getRemainingTime returns the time until the call gives up, unless a leader is heard before then.
func (c *leaderCall) getRemainingTime() time.Duration {
	remainingTime := protocol.UnavailableTimeout - c.getElapsed()
	if sample := c.router.clock.Load(); sample != nil {
		remainingTime = max(remainingTime, protocol.PendingCallTimeout-time.Since(sample.localTime))
	}
	return min(remainingTime, c.timeout-c.getElapsed())
}

func (c *leaderCall) isRetryable(err error) bool {
	switch code := protocol.GetCode(err); code {
	case protocol.Code_OVERLOADED, protocol.Code_TOO_FEW_VOLUMES, protocol.Code_CLUSTER_FULL,
		protocol.Code_RAISE_REQUIRED:
		// Returning this refusal would deny the effect that an earlier attempt may have had.
		return c.mayHaveExecuted
	default:
		return isCoordinatorFailure(code)
	}
}

// prepareRetry records the failure of an attempt. It returns nil to try again, or the reason to give up.
func (c *leaderCall) prepareRetry(ctx context.Context, leader *leaderState, failure error) error {
	code := protocol.GetCode(failure)
	c.mayHaveExecuted = c.mayHaveExecuted || code == protocol.Code_OUTCOME_UNKNOWN
	if c.firstFailureTime == nil {
		c.firstFailureTime = new(c.getElapsed())
	}
	_, isReply := errors.AsType[*rpc.Error](failure)
	switch {
	case c.router.isClosed():
		return ErrClosed
	case ctx.Err() != nil:
		return async.GetContextError(ctx)
	case c.getRemainingTime() <= 0 || c.getElapsed()-*c.firstFailureTime >= protocol.UnavailableTimeout:
		return failure
	case isReply && code != protocol.Code_NOT_LEADER:
		c.router.RequestViews()
		return c.backoff.Wait(ctx)
	default:
		c.router.forgetLeader(leader)
		return nil
	}
}

// isCoordinatorFailure reports whether code describes the coordinator that was called, not the request.
func isCoordinatorFailure(code protocol.Code) bool {
	return code == protocol.Code_NOT_LEADER || code == protocol.Code_UNAVAILABLE ||
		code == protocol.Code_OUTCOME_UNKNOWN
}

func newAbandonedError(cause error, mayHaveExecuted bool) error {
	code := protocol.Code_UNAVAILABLE
	if mayHaveExecuted {
		code = protocol.Code_OUTCOME_UNKNOWN
	}
	return protocol.WithCode(code, cause)
}

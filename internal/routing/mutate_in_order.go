package routing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// MutateInOrder is CallLeaderWithTimeout for a mutation that must not overtake a later write of owner once the sender
// of ctx has disconnected (R23). Each attempt takes a position in the queue of owner, checks the sender, and sends the
// mutation to the leader that granted the position.
func MutateInOrder(
	ctx context.Context, router *Router, owner *protocol.Owner, mutation *protocol.Mutation, timeout time.Duration,
) (*protocol.Outcome, error) {
	call := orderedCall{
		leaderCall: leaderCall{router: router, stopwatch: async.StartStopwatch(), timeout: timeout},
		request:    &protocol.PositionRequest{Owner: owner}, mutation: mutation,
	}
	for {
		leader, err := call.waitForLeader(ctx)
		if err == nil {
			var outcome *protocol.Outcome
			if outcome, err = call.runSteps(ctx, leader); err == nil && call.mayHaveExecuted {
				return outcome, findUncertainRefusal(outcome, nil)
			} else if err == nil {
				return outcome, nil
			}
			if !call.mayHaveExecuted && !call.isRetryable(err) && protocol.GetCode(err) != protocol.Code_ABORTED {
				return nil, err
			}
			err = call.prepareNextAttempt(ctx, leader, err)
		}
		if err != nil {
			return nil, newAbandonedError(err, call.mayHaveExecuted)
		}
	}
}

// orderedCall is the state that the attempts of one MutateInOrder share.
type orderedCall struct {
	leaderCall
	request  *protocol.PositionRequest
	mutation *protocol.Mutation
}

func (c *orderedCall) runSteps(ctx context.Context, leader *leaderState) (*protocol.Outcome, error) {
	position, err := callOnce(ctx, &c.leaderCall, leader, protocol.MethodTakePosition, c.request)
	if err != nil {
		return nil, protocol.WithoutEffect(err)
	}
	if err := disconnect.Check(ctx); err != nil {
		return nil, protocol.WithoutEffect(err)
	}
	request := &protocol.PositionedMutation{Position: position, Mutation: c.mutation, IsLogged: requesttrace.IsLogged(ctx)}
	outcome, err := callOnce(ctx, &c.leaderCall, leader, protocol.MethodMutateAtPosition, request)
	c.mayHaveExecuted = c.mayHaveExecuted || protocol.IsOutcomeUnknown(err)
	return outcome, err
}

// prepareNextAttempt returns nil to try again after failure, or the reason to give up.
func (c *orderedCall) prepareNextAttempt(ctx context.Context, leader *leaderState, failure error) error {
	switch code := protocol.GetCode(failure); {
	case errors.Is(failure, disconnect.ErrDisconnected):
		return failure
	case code == protocol.Code_ABORTED && c.getElapsed() >= c.timeout:
		return fmt.Errorf("%d positions became void within %v: %w", c.request.RetryCount+1, c.timeout, failure)
	case code == protocol.Code_ABORTED:
		c.request.RetryCount++
		return nil
	case c.isRetryable(failure) || code == protocol.Code_INTERNAL:
		return c.prepareRetry(ctx, leader, failure)
	default:
		return failure
	}
}

func callOnce[Request, Response rpc.Message](
	ctx context.Context, call *leaderCall, leader *leaderState, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	start := func(leader *leaderState, callback func(Response, *buffer.Buffer, error)) rpc.Call {
		return method.Start(leader.peer, request, nil, callback)
	}
	reply := runAttempt(ctx, call, leader, start)
	return reply.Response, reply.Err
}

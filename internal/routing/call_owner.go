package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// maxRedirectWait is how long a refused call waits for a change of the map before it tries again anyway.
const maxRedirectWait = 200 * time.Millisecond

// Target selects the cell of a call.
type Target[T comparable] struct {
	// An empty Key selects the home cell.
	Bucket, Key string
	// Pinned, unless zero, is the only cell that may execute the call, because it depends on state that does not move.
	Pinned T
}

// FindCell returns the cell that the current map selects for target.
func (c *Cells[T]) FindCell(target Target[T]) T {
	var zero T
	if target.Pinned != zero {
		return target.Pinned
	}
	return c.GetMap().GetCellForKey(target.Bucket, target.Key).State
}

// CallOwner runs call with the cell of target, and again after Code_WRONG_CELL or Code_SLOT_MOVING, for up to
// protocol.UnavailableTimeout. Each attempt of a mutation must have the same request ID.
//
// An attempt that wraps its refusal in Code_OUTCOME_UNKNOWN gives that code to a later failure, unless the result of
// the failed attempt is a non-nil *protocol.Outcome. For a pinned target, Code_WRONG_CELL ends the call, with an error
// that an enclosing CallOwner follows.
func CallOwner[T comparable, Result any](
	ctx context.Context, cells *Cells[T], target Target[T], call func(T) (Result, error),
) (result Result, err error) {
	var zero T
	redirect := redirection[T]{Waiter: Waiter[T]{cells: cells}, target: target}
	for state := target.Pinned; ; {
		current := cells.GetMap()
		if state == zero {
			cell := current.GetCellForKey(target.Bucket, target.Key)
			// Another cell without a view may be the owner, and this one may be down.
			if !cell.HasView && current.unknownCount > 1 {
				if err := redirect.waitForOwner(ctx, current, cell.Router); err != nil {
					return result, err
				}
				continue
			}
			state = cell.State
		}
		attemptResult, err := call(state)
		if err == nil {
			return attemptResult, nil
		}
		refusal := findSlotRefusal(err)
		if refusal == nil && redirect.hasOwnerChanged(ctx, state, err) {
			state = zero
			continue
		} else if refusal == nil {
			outcome, _ := any(attemptResult).(*protocol.Outcome)
			return attemptResult, redirect.finishFailure(current, err, outcome != nil)
		}
		if state, err = redirect.followRefusal(ctx, current, state, err, refusal); err != nil {
			return result, err
		}
	}
}

// redirection is the state that the attempts of one CallOwner share.
type redirection[T comparable] struct {
	Waiter[T]
	target          Target[T]
	mayHaveExecuted bool
	// hasFollowedPeer keeps two cells that name each other from getting calls without a pause.
	hasFollowedPeer   bool
	hasLeftFailedCell bool
}

// waitForOwner waits for a view of any cell that has sent none. router belongs to one of them.
func (r *redirection[T]) waitForOwner(ctx context.Context, current *Map[T], router *Router) error {
	err := r.wait(ctx, current, true, func() error { return router.newNoLeaderError() })
	if err != nil {
		return newAbandonedError(err, r.mayHaveExecuted)
	}
	return nil
}

// hasOwnerChanged reports whether to repeat a call that has failed with err in state, because that cell did not
// execute it and the map now has another.
func (r *redirection[T]) hasOwnerChanged(ctx context.Context, state T, err error) bool {
	if r.hasLeftFailedCell || ctx.Err() != nil || protocol.GetCode(err) != protocol.Code_UNAVAILABLE ||
		r.cells.FindCell(r.target) == state {
		return false
	}
	r.hasLeftFailedCell = true
	return true
}

// finishFailure returns the error of a call whose last attempt has failed with err, which is no refusal of its slot.
func (r *redirection[T]) finishFailure(current *Map[T], err error, hasOutcome bool) error {
	if len(current.Cells) > 1 && isCoordinatorFailure(protocol.GetCode(err)) {
		current.RequestViews() // The slot may have left the failed cell.
	}
	if r.mayHaveExecuted && !hasOutcome {
		return protocol.WithCode(protocol.Code_OUTCOME_UNKNOWN, err)
	}
	return err
}

// followRefusal returns the cell for the attempt after that in state, or zero if the map selects it. err wraps refusal.
func (r *redirection[T]) followRefusal(
	ctx context.Context, current *Map[T], state T, err error, refusal *rpc.Error,
) (T, error) {
	var next T
	r.mayHaveExecuted = r.mayHaveExecuted || protocol.IsOutcomeUnknown(err)
	current.RequestViews()
	peer, hasPeer := protocol.FindPeerCell(refusal)
	switch peerIndex := current.findCell(peer); {
	case protocol.Code(refusal.Code) == protocol.Code_SLOT_MOVING:
		next = state
	case r.target.Pinned != next:
		return next, newAbandonedError(refusal, r.mayHaveExecuted)
	case hasPeer && peerIndex >= 0 && !r.hasFollowedPeer && current.Cells[peerIndex].HasView:
		r.hasFollowedPeer = true
		return current.Cells[peerIndex].State, nil
	}
	r.hasFollowedPeer = false
	// The refusal is not wrapped, so that an enclosing call does not wait again.
	if err := r.Wait(ctx, current, errors.New(refusal.Message)); err != nil {
		return next, newAbandonedError(err, r.mayHaveExecuted)
	}
	return next, nil
}

// findSlotRefusal returns the Code_WRONG_CELL or Code_SLOT_MOVING that err wraps, or nil.
func findSlotRefusal(err error) *rpc.Error {
	switch wrapper := err.(type) { //nolint:errorlint // errors.As would stop at the outermost code.
	case *rpc.Error:
		if isSlotRefusal(protocol.Code(wrapper.Code)) {
			return wrapper
		}
	case interface{ Unwrap() error }:
		return findSlotRefusal(wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		for _, cause := range wrapper.Unwrap() {
			if refusal := findSlotRefusal(cause); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

func isSlotRefusal(code protocol.Code) bool {
	return code == protocol.Code_WRONG_CELL || code == protocol.Code_SLOT_MOVING
}

// findUncertainRefusal returns an error if response or err refuses a slot. Such a refusal is not stored, so it says
// nothing about an earlier attempt that may have been executed.
func findUncertainRefusal(response any, err error) error {
	if outcome, _ := response.(*protocol.Outcome); isSlotRefusal(outcome.GetCode()) {
		err = protocol.Errorf(outcome.Code, "%s", outcome.Message)
	}
	if !isSlotRefusal(protocol.GetCode(err)) {
		return nil
	}
	return newAbandonedError(err, true)
}

// Waiter paces the attempts of one call whose map has proved wrong.
type Waiter[T comparable] struct {
	cells *Cells[T]
	// stopwatch begins at the first wait.
	stopwatch  async.Stopwatch
	hasStarted bool
}

// NewWaiter returns a Waiter for one call.
func (c *Cells[T]) NewWaiter() Waiter[T] {
	return Waiter[T]{cells: c}
}

// Wait polls all cells until current is outdated, or for a short time. It fails with cause once
// protocol.UnavailableTimeout has passed since the first wait.
func (w *Waiter[T]) Wait(ctx context.Context, current *Map[T], cause error) error {
	return w.wait(ctx, current, false, func() error {
		return fmt.Errorf("no single cell has served the slot for %v: %w", protocol.UnavailableTimeout, cause)
	})
}

func (w *Waiter[T]) wait(
	ctx context.Context, current *Map[T], pollsOnlyUnknown bool, newTimeoutError func() error,
) error {
	if !w.hasStarted {
		w.stopwatch, w.hasStarted = async.StartStopwatch(), true
	} else if w.stopwatch.GetElapsed(protocol.UnavailableTimeout) >= protocol.UnavailableTimeout {
		return newTimeoutError()
	}
	polled := slices.DeleteFunc(slices.Clone(current.Cells), func(cell Cell[T]) bool {
		return pollsOnlyUnknown && cell.HasView
	})
	for _, cell := range polled {
		cell.Router.delayedCallCount.Add(1)
		defer cell.Router.delayedCallCount.Add(-1)
		cell.Router.RequestViews()
	}
	select {
	case <-*current.change:
	case <-time.After(maxRedirectWait):
	case <-ctx.Done():
		return async.GetContextError(ctx)
	case <-w.cells.closed:
		return ErrClosed
	}
	return nil
}

package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/base/replay"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxStoredRefusalCount bounds the refusals that equal writes store, all of which a further one has to read.
const maxStoredRefusalCount = 16

var errSignatureAged = errors.New("the signature is no longer recent")

// finalStep is the step with which a write takes effect.
type finalStep struct {
	fields identity
	// send executes the step as the request that fields and the idempotency token of ctx name.
	send func(ctx context.Context) (*protocol.Outcome, error)
	// confirm returns the write's outcome if the current state is what the write would leave, the error of a condition
	// that this state fails, or else neither. It changes nothing. A nil confirm never finds that state.
	confirm func(ctx context.Context) (*protocol.Outcome, error)
}

// runFinalStep sends step. Under a replay.Signature with which an equal write has applied, the caller may be a delayed
// attempt of that write or a new request, so the step neither applies nor returns the stored outcome (R28).
func (c *Client) runFinalStep(ctx context.Context, cell *cellClient, step finalStep) (*protocol.Outcome, error) {
	signature := replay.GetSignature(ctx)
	if signature == nil {
		return step.send(ctx)
	}
	outcome, err := c.sendUnlessApplied(ctx, cell, signature, step)
	if outcome == nil && err == nil {
		outcome, err = step.sendIfRecent(ctx, signature)
	}
	if outcome == nil && err == nil && step.confirm != nil {
		outcome, err = step.confirm(ctx)
		err = protocol.WithoutEffect(err)
	}
	if outcome == nil && err == nil {
		err = protocol.WithoutEffect(callbackError{signature.Refusal})
	}
	return outcome, err
}

// sendUnlessApplied returns neither an outcome nor an error if an equal write has succeeded, or if
// maxStoredRefusalCount were refused. A stored refusal may be outdated, so the step is then sent as the first of the
// signature's further requests that has no outcome.
func (c *Client) sendUnlessApplied(
	ctx context.Context, cell *cellClient, signature *replay.Signature, step finalStep,
) (outcome *protocol.Outcome, err error) {
	// A success stores the source version of its sender, so callID tells this call's outcome from that of another.
	callID := strconv.FormatUint(rand.Uint64(), 36)
	ctx = context.WithValue(ctx, sourceVersionKey{}, callID)
	for index := range maxStoredRefusalCount {
		token, isFirstUse := signature.Token+"/"+strconv.Itoa(index), false
		if index > 0 {
			if outcome, err = cell.renewOutcome(ctx, step.fields.deriveRequestID(token), time.Time{}); err != nil {
				return nil, err
			}
			isFirstUse = outcome == nil
		}
		if index == 0 || isFirstUse {
			outcome, err = step.send(WithIdempotencyToken(ctx, token))
			// After a conflict, a copy in place goes on to a request of its own.
			if protocol.IsOutcomeUnknown(err) || outcome == nil || isFirstUse && err != nil ||
				outcome.Code == protocol.Code_VERSION_CHANGED {
				return outcome, err
			}
		}
		if outcome.Code == protocol.Code_OK && outcome.SourceVersionId == callID {
			outcome.SourceVersionId = ""
			return outcome, nil
		} else if outcome.Code == protocol.Code_OK {
			break
		}
	}
	return nil, nil
}

// sendIfRecent sends the step as a new request. It returns neither an outcome nor an error unless signature is recent
// once the step has its position (R23), so a pause of this process lets no old request pass.
func (s finalStep) sendIfRecent(ctx context.Context, signature *replay.Signature) (*protocol.Outcome, error) {
	if !signature.IsRecent() {
		return nil, nil
	}
	outcome, err := s.send(disconnect.WithGuard(ctx, func() error {
		if !signature.IsRecent() {
			return errSignatureAged
		}
		return nil
	}))
	refusal, _ := errors.AsType[disconnect.GuardError](err)
	if errors.Is(refusal.Cause, errSignatureAged) && !protocol.IsOutcomeUnknown(err) {
		return nil, nil
	}
	return outcome, err
}

// mutateOnce is mutateInOrder as the finalStep of a write.
func (c *Client) mutateOnce(
	ctx context.Context, cell *cellClient, fields identity, owner *protocol.Owner, mutation *protocol.Mutation,
	confirm func(context.Context) (*protocol.Outcome, error),
) (*protocol.Outcome, error) {
	send := func(ctx context.Context) (*protocol.Outcome, error) {
		return c.mutateInOrder(ctx, cell, fields, owner, &protocol.Mutation{Operation: mutation.Operation})
	}
	return c.runFinalStep(ctx, cell, finalStep{fields: fields, send: send, confirm: confirm})
}

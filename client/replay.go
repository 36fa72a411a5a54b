package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/base/replay"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// maxStoredRefusalCount bounds the refusals that equal writes store, all of which a further one has to read.
	maxStoredRefusalCount = 16
	// postdatedSuffix follows the stored ID of a call whose signature was postdated.
	postdatedSuffix = "+"
)

var errSignatureAged = errors.New("the signature is no longer recent")

// finalStep is the step with which a write takes effect.
type finalStep struct {
	fields identity
	// send executes the step as the request that fields and the idempotency token of ctx name.
	send func(ctx context.Context) (*protocol.Outcome, error)
	// callID differs from that of every other call. If it is empty, the call gets a random one.
	callID string
	// checkCondition, if not nil, returns the error of a condition that the current state fails.
	checkCondition func(ctx context.Context) error
	// confirm returns the write's outcome if the current state is what the write would leave, the error of a condition
	// that this state fails, or else neither. It changes nothing. A nil confirm never finds that state. appliedCallID
	// is that of the equal write that has succeeded, or empty.
	confirm func(ctx context.Context, appliedCallID string) (*protocol.Outcome, error)
}

// runFinalStep sends step. Under a replay.Signature with which an equal write has applied, the caller may be a delayed
// attempt of that write or a new request, so the step neither applies nor returns the stored outcome (R28).
func (c *Client) runFinalStep(ctx context.Context, target cellTarget, step finalStep) (*protocol.Outcome, error) {
	signature := replay.GetSignature(ctx)
	if signature == nil {
		return step.send(ctx)
	}
	// A success stores the source version of its sender, which therefore tells this call's outcome from that of another.
	call := cmp.Or(step.callID, strconv.FormatUint(rand.Uint64(), 36))
	if signature.IsPostdated() {
		call += postdatedSuffix
	}
	outcome, err := step.sendUnlessApplied(context.WithValue(ctx, sourceVersionKey{}, call), c, target, signature)
	if err != nil {
		return outcome, err
	} else if outcome.GetSourceVersionId() == call {
		outcome.SourceVersionId = ""
		return outcome, nil
	}
	// A postdated signature becomes recent later, when an attempt can have been delayed for any time.
	appliedCallID, wasPostdated := strings.CutSuffix(outcome.GetSourceVersionId(), postdatedSuffix)
	if outcome = nil; !wasPostdated {
		outcome, err = step.sendIfRecent(ctx, signature)
	}
	if outcome == nil && err == nil && step.confirm != nil {
		outcome, err = step.confirm(ctx, appliedCallID)
		err = protocol.WithoutEffect(err)
	}
	if outcome == nil && err == nil {
		err = protocol.WithoutEffect(callbackError{signature.Refusal})
	}
	return outcome, err
}

// sendUnlessApplied returns the success of this write or of an equal one. It returns neither an outcome nor an error
// if maxStoredRefusalCount were refused. A stored refusal may be outdated, so the step is then sent as the first of the
// signature's further requests that has no outcome.
func (s finalStep) sendUnlessApplied(
	ctx context.Context, c *Client, target cellTarget, signature *replay.Signature,
) (*protocol.Outcome, error) {
	getToken := func(index int) string { return signature.Token + "/" + strconv.Itoa(index) }
	outcome, err := s.send(WithIdempotencyToken(ctx, getToken(0)))
	// After a conflict, a copy in place goes on to a request of its own.
	if err == nil || protocol.IsOutcomeUnknown(err) || outcome == nil || outcome.Code == protocol.Code_VERSION_CHANGED {
		return outcome, err
	}
	// A write that polls its condition must not use up the requests.
	if s.checkCondition != nil {
		if err := s.checkCondition(ctx); err != nil {
			return nil, protocol.WithoutEffect(err)
		}
	}
	for index := range maxStoredRefusalCount {
		// A success is found only while all refusals before it are stored, so those must outlast it.
		outcome, err := c.renewOutcomeFor(ctx, target, s.fields.deriveRequestID(getToken(index)), time.Time{}, linkDuration)
		if err != nil || outcome != nil && outcome.Code == protocol.Code_OK {
			return outcome, err
		} else if outcome == nil {
			return s.send(WithIdempotencyToken(ctx, getToken(index)))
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

// mutateOnce is mutateInOrder as the send of step.
func (c *Client) mutateOnce(
	ctx context.Context, target cellTarget, owner *protocol.Owner, mutation *protocol.Mutation, step finalStep,
) (*protocol.Outcome, error) {
	step.send = func(ctx context.Context) (*protocol.Outcome, error) {
		return c.mutateInOrder(ctx, target, step.fields, owner, &protocol.Mutation{Operation: mutation.Operation})
	}
	return c.runFinalStep(ctx, target, step)
}

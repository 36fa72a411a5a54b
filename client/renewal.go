package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client/internal/chunkio"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const (
	// outcomeRenewalInterval is also the time from which a body counts as slow.
	outcomeRenewalInterval = time.Minute
	// A renewal keeps an outcome for at least outcomeRenewalDuration.
	outcomeRenewalDuration = 12 * time.Minute
	// maxOutcomeRenewalAge leaves the rest of outcomeRenewalDuration for the commit.
	maxOutcomeRenewalAge = 8 * time.Minute
	// maxFirstRenewalDelay bounds the part of a write in which an outcome can expire unnoticed.
	maxFirstRenewalDelay = 2 * time.Minute
	renewalRetryInterval = 5 * time.Second
	// linkDuration makes a link outlast the outcome of the request that follows it.
	linkDuration = protocol.IdempotencyRetention + outcomeRenewalDuration - maxOutcomeRenewalAge
)

// outcomeRenewer keeps the outcomes of earlier repetitions of a write stored while its body is being read. They would
// otherwise expire before a slow write commits, and it would take effect again (R5). It sends nothing for a write that
// ends within outcomeRenewalInterval. A nil *outcomeRenewer belongs to a write without an idempotency token.
type outcomeRenewer struct {
	client     *Client
	target     cellTarget
	identities []identity
	startTime  time.Time
	// renewedCell is nil until a renewal has succeeded. The write must end there, because holds do not move with a slot.
	renewedCell atomic.Pointer[cellClient]
	// needsHold is set while the body may be one chunk. An earlier repetition of such a write may have stored no link,
	// so the cluster has to hold all outcomes until the MD5 is known.
	needsHold atomic.Bool

	mutex sync.Mutex
	// timer is nil after stop.
	timer *time.Timer
	// deadline is the time until which the write may go on without another renewal.
	deadline time.Time
}

// startRenewals renews the outcomes of identities, and those to which they are links, until the caller stops it.
func (c *Client) startRenewals(ctx context.Context, target cellTarget, identities ...identity) *outcomeRenewer {
	if getIdempotencyToken(ctx) == "" {
		return nil
	}
	now := time.Now()
	r := &outcomeRenewer{
		client: c, target: target, identities: identities, startTime: now, deadline: now.Add(maxFirstRenewalDelay),
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(outcomeRenewalInterval, func() { r.runRenewal(ctx) })
	return r
}

func (r *outcomeRenewer) stop() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer.Stop()
	r.timer = nil
}

func (r *outcomeRenewer) getTarget() cellTarget {
	return pinTarget(r.target, r.renewedCell.Load())
}

// renewOutcome is Client.renewOutcome in the cell of the earlier renewals.
func (r *outcomeRenewer) renewOutcome(
	ctx context.Context, requestID []byte, holdStart time.Time,
) (*protocol.Outcome, error) {
	return callOwner(ctx, r.client, r.getTarget(), func(cell *cellClient) (*protocol.Outcome, error) {
		outcome, err := r.client.renewOutcomeFor(ctx, pinTarget(r.target, cell), requestID, holdStart, outcomeRenewalDuration)
		if err == nil {
			r.renewedCell.CompareAndSwap(nil, cell)
		}
		return outcome, err
	})
}

func (r *outcomeRenewer) runRenewal(ctx context.Context) {
	startTime := time.Now()
	err := r.renewOutcomes(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !time.Now().Before(r.deadline) || r.timer == nil {
		return
	}
	if err != nil {
		r.timer.Reset(renewalRetryInterval)
		return
	}
	r.deadline = startTime.Add(maxOutcomeRenewalAge)
	r.timer.Reset(outcomeRenewalInterval)
}

func (r *outcomeRenewer) renewOutcomes(ctx context.Context) error {
	for _, fields := range r.identities {
		outcome, err := r.renewOutcome(ctx, fields.deriveRequestID(getIdempotencyToken(ctx)), r.getHoldStart())
		if targetID := outcome.GetLinkedRequestID(); targetID != nil {
			_, err = r.renewOutcome(ctx, targetID, time.Time{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getHoldStart returns the zero time unless the write needs a hold.
func (r *outcomeRenewer) getHoldStart() time.Time {
	if r.needsHold.Load() {
		return r.startTime
	}
	return time.Time{}
}

// renewHeldOutcome stores the outcome of content again, if it has expired since the write began.
func (r *outcomeRenewer) renewHeldOutcome(ctx context.Context, content identity) error {
	if !r.needsHold.Load() || time.Since(r.startTime) < outcomeRenewalInterval {
		return nil
	}
	outcome, err := r.renewOutcome(ctx, content.deriveRequestID(getIdempotencyToken(ctx)), r.startTime)
	if duration := time.Since(r.startTime); err == nil && outcome == nil && duration >= protocol.OutcomeHoldDuration {
		return newErrorf(ErrUnavailable, "this body of at most %d bytes took %v, and after %v the cluster may have "+
			"forgotten an earlier write under the same idempotency token", protocol.MaxChunkBytes,
			duration.Round(time.Second), protocol.OutcomeHoldDuration)
	}
	return err
}

// checkRenewals returns an error if an outcome may have expired since the write began.
func (r *outcomeRenewer) checkRenewals() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !time.Now().Before(r.deadline) {
		return newErrorf(ErrUnavailable, "the cluster was unreachable until %v into this write, so it may have "+
			"forgotten an earlier one under the same idempotency token", r.deadline.Sub(r.startTime).Round(time.Second))
	}
	return nil
}

// renewOutcome is renewOutcomeFor with outcomeRenewalDuration and without a hold.
func (c *Client) renewOutcome(ctx context.Context, target cellTarget, requestID []byte) (*protocol.Outcome, error) {
	return c.renewOutcomeFor(ctx, target, requestID, time.Time{}, outcomeRenewalDuration)
}

// renewOutcomeFor returns the stored outcome of requestID, or nil, and keeps it for duration. The commit of
// no transaction does both, and stores nothing for a request that has no outcome. Unless holdStart is zero, it
// also finds and holds the outcomes that were stored at that time.
func (c *Client) renewOutcomeFor(
	ctx context.Context, target cellTarget, requestID []byte, holdStart time.Time, duration time.Duration,
) (*protocol.Outcome, error) {
	return callOwner(ctx, c, target, func(cell *cellClient) (*protocol.Outcome, error) {
		request, err := cell.newTokenRequest(ctx, requestID, duration)
		if err != nil {
			return nil, err
		}
		commit := &protocol.Commit{Request: request}
		// Cluster version 2 refuses these fields, and has only one cell.
		if c.cells.GetMap().List != nil {
			commit.Bucket, commit.Key = target.Bucket, target.Key
		}
		if !holdStart.IsZero() {
			// Log time runs no faster than this clock, so the estimate is not too late.
			commit.StartLogTime = max(1, request.DeadlineLogTime-(duration+time.Since(holdStart)).Milliseconds())
		}
		outcome, err := routing.CallLeaderWithTimeout(ctx, cell.router, protocol.MethodCommit,
			commit, chunkio.ComputeRequestTimeout(0))
		switch outcome.GetCode() {
		case protocol.Code_ABORTED:
			return nil, nil
		case protocol.Code_DEADLINE_EXCEEDED, protocol.Code_WRONG_CELL, protocol.Code_SLOT_MOVING:
			return nil, protocol.WithoutEffect(getOutcomeError(outcome))
		default:
			return outcome, protocol.WithoutEffect(err)
		}
	})
}

// storeLink makes the outcome of link name the request of target, unless it already names one.
func (r *outcomeRenewer) storeLink(ctx context.Context, link, target identity) error {
	token := getIdempotencyToken(ctx)
	mutation := protocol.NewRequestLink(target.deriveRequestID(token))
	outcome, err := callOwner(ctx, r.client, r.getTarget(), func(cell *cellClient) (_ *protocol.Outcome, err error) {
		if mutation.Request, err = cell.newTokenRequest(ctx, link.deriveRequestID(token), linkDuration); err != nil {
			return nil, err
		}
		return r.client.mutate(ctx, pinTarget(r.target, cell), nil, mutation)
	})
	if outcome.GetLinkedRequestID() == nil {
		return protocol.WithoutEffect(err)
	}
	return nil
}

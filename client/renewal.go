package client

import (
	"context"
	"sync"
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
	// linkDuration makes a link outlast the outcome of the request that follows it.
	linkDuration = protocol.IdempotencyRetention + outcomeRenewalDuration - maxOutcomeRenewalAge
)

// outcomeRenewer keeps the outcomes of earlier repetitions of a write stored while its body is being read. They would
// otherwise expire before a slow write commits, and it would take effect again (R5). It sends nothing for a write that
// ends within outcomeRenewalInterval. A nil *outcomeRenewer belongs to a write without an idempotency token.
type outcomeRenewer struct {
	client     *Client
	identities []identity
	startTime  time.Time

	mutex sync.Mutex
	// timer is nil after stop.
	timer       *time.Timer
	renewalTime time.Time
}

// startRenewals renews the outcomes of identities, and those to which they are links, until the caller stops it.
func (c *Client) startRenewals(ctx context.Context, identities ...identity) *outcomeRenewer {
	if getIdempotencyToken(ctx) == "" {
		return nil
	}
	now := time.Now()
	r := &outcomeRenewer{client: c, identities: identities, startTime: now, renewalTime: now}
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

func (r *outcomeRenewer) runRenewal(ctx context.Context) {
	startTime := time.Now()
	err := r.renewOutcomes(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && time.Since(r.renewalTime) < maxOutcomeRenewalAge {
		r.renewalTime = startTime
	}
	if r.timer != nil {
		r.timer.Reset(outcomeRenewalInterval)
	}
}

func (r *outcomeRenewer) renewOutcomes(ctx context.Context) error {
	for _, fields := range r.identities {
		outcome, err := r.client.renewOutcome(ctx, fields.deriveRequestID(getIdempotencyToken(ctx)))
		if targetID := outcome.GetLinkedRequestID(); targetID != nil {
			_, err = r.client.renewOutcome(ctx, targetID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRenewals returns an error if an outcome may have expired since the write began.
func (r *outcomeRenewer) checkRenewals() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if age := time.Since(r.renewalTime); age >= maxOutcomeRenewalAge {
		return newErrorf(ErrUnavailable, "the cluster was unreachable for %v of this write, so it may have forgotten "+
			"an earlier one under the same idempotency token", age.Round(time.Second))
	}
	return nil
}

// renewOutcome returns the stored outcome of requestID, or nil, and keeps it for outcomeRenewalDuration. The commit of
// no transaction does both, and stores nothing for a request that has no outcome.
func (c *Client) renewOutcome(ctx context.Context, requestID []byte) (*protocol.Outcome, error) {
	request, err := c.newTokenRequest(ctx, requestID, outcomeRenewalDuration)
	if err != nil {
		return nil, err
	}
	outcome, err := routing.CallLeaderWithTimeout(ctx, c.router, protocol.MethodCommit,
		&protocol.Commit{Request: request}, chunkio.ComputeRequestTimeout(0))
	switch {
	case err != nil || outcome.Code == protocol.Code_ABORTED:
		return nil, protocol.WithoutEffect(err)
	case outcome.Code == protocol.Code_DEADLINE_EXCEEDED:
		return nil, protocol.WithoutEffect(getOutcomeError(outcome))
	default:
		return outcome, nil
	}
}

// storeLink makes the outcome of link name the request of target, unless it already names one.
func (c *Client) storeLink(ctx context.Context, link, target identity) (err error) {
	token := getIdempotencyToken(ctx)
	mutation := protocol.NewRequestLink(target.deriveRequestID(token))
	if mutation.Request, err = c.newTokenRequest(ctx, link.deriveRequestID(token), linkDuration); err != nil {
		return err
	}
	if outcome, err := c.mutate(ctx, nil, mutation); outcome.GetLinkedRequestID() == nil {
		return protocol.WithoutEffect(err)
	}
	return nil
}

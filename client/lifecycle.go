package client

import (
	"context"
	"errors"
	"strconv"

	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// Lifecycle holds the rules by which a bucket's contents expire or are converted to stripes.
type Lifecycle struct {
	Rules []LifecycleRule
	// Suspended keeps every rule from acting. A restore or a rollback of the metadata sets it, because a rule or a tag
	// may have been removed in the changes that were lost.
	Suspended bool
}

// SetLifecycle replaces the bucket's rules and ends their suspension. Without rules, it removes them. Once it has
// returned, only the new rules remove anything.
func (c *Client) SetLifecycle(ctx context.Context, bucket string, rules ...LifecycleRule) error {
	return c.writeLifecycle(ctx, nil, &protocol.SetLifecycle{Bucket: bucket}, Lifecycle{Rules: rules}, 0)
}

// UpdateLifecycle atomically replaces the bucket's lifecycle by what update makes of it. It calls update again after
// a concurrent change. An error of update is returned as it is, and nothing changes.
//
// Under an idempotency token, all updates of one bucket are one request, whatever update would do.
func (c *Client) UpdateLifecycle(ctx context.Context, bucket string, update func(*Lifecycle) error) error {
	for attemptIndex := 0; ; attemptIndex++ {
		// A conflict is the final outcome of its attempt, so each attempt is a request of its own.
		fields := identity{"UpdateLifecycle", strconv.Itoa(attemptIndex)}
		if token := getIdempotencyToken(ctx); token != "" {
			// update might refuse the rules that an earlier repetition has left.
			requestID := append(fields, bucket).deriveRequestID(token)
			switch outcome, err := c.renewOutcome(ctx, newKeyTarget(bucket, ""), requestID); {
			case err != nil:
				return exportError(err)
			case outcome == nil:
			case errors.Is(exportError(getOutcomeError(outcome)), ErrPreconditionFailed):
				continue
			default:
				return exportError(getOutcomeError(outcome))
			}
		}
		stored, err := c.readLifecycle(ctx, bucket)
		if err != nil {
			return err
		}
		lifecycle := decodeLifecycle(stored)
		if err := update(&lifecycle); err != nil {
			return err
		}
		change := &protocol.SetLifecycle{Bucket: bucket, IsConditional: true}
		err = c.writeLifecycle(ctx, fields, change, lifecycle, stored.Revision)
		if !errors.Is(err, ErrPreconditionFailed) {
			return err
		}
	}
}

// GetLifecycle returns the bucket's lifecycle, which has no rules unless some were set.
func (c *Client) GetLifecycle(ctx context.Context, bucket string) (Lifecycle, error) {
	stored, err := c.readLifecycle(ctx, bucket)
	if err != nil {
		return Lifecycle{}, err
	}
	return decodeLifecycle(stored), nil
}

func decodeLifecycle(stored *protocol.Lifecycle) Lifecycle {
	return Lifecycle{Rules: convertSlice(stored.Rules, decodeLifecycleRule), Suspended: stored.IsSuspended}
}

func (c *Client) readLifecycle(ctx context.Context, bucket string) (*protocol.Lifecycle, error) {
	if err := validateBucketName(bucket); err != nil {
		return nil, err
	}
	if err := c.checkAdmission(ctx, c.cells.FindCell(homeTarget), admission.Read); err != nil {
		return nil, err
	}
	request := &protocol.GetLifecycleRequest{Bucket: bucket}
	stored, err := callOwner(ctx, c, homeTarget, func(home *cellClient) (*protocol.Lifecycle, error) {
		return routing.CallAny(ctx, home.router, protocol.MethodGetLifecycle, request)
	})
	return stored, exportError(protocol.WithoutEffect(err))
}

// writeLifecycle completes change with lifecycle and revision, and applies it. If fields is nil, the change is its own
// identity.
func (c *Client) writeLifecycle(
	ctx context.Context, fields identity, change *protocol.SetLifecycle, lifecycle Lifecycle, revision uint64,
) error {
	rules, err := encodeLifecycleRules(lifecycle.Rules)
	if err != nil {
		return err
	}
	change.Lifecycle = &protocol.Lifecycle{Revision: revision, Rules: rules, IsSuspended: lifecycle.Suspended}
	if fields == nil {
		encoded, _ := change.MarshalVT() // The generated encoders do not fail.
		fields = identity{"SetLifecycle", string(encoded)}
	}
	return c.mutateBucket(ctx, change.Bucket, fields,
		&protocol.Mutation{Operation: &protocol.Mutation_SetLifecycle{SetLifecycle: change}})
}

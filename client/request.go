package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zalvora/zalstore/client/internal/chunkio"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

type idempotencyTokenKey struct{}

// WithIdempotencyToken returns a context under which mutations with the same token, operation, key and content are
// one request: a repetition, through any Client, returns the first result and changes nothing. This makes it safe to
// retry after [ErrOutcomeUnknown]. Results are kept for 15 minutes. Use a new token for each intended change.
// For a copy, the name and range of its source take the place of the content. A delete of [NullVersionID] needs
// another token than a delete of the same key without a version ID.
//
// At most the first 2 minutes that a repetition spends on its body count towards the 15 minutes. A body of at most
// 8 MiB that takes over 30 minutes fails with [ErrUnavailable].
func WithIdempotencyToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, idempotencyTokenKey{}, token)
}

func getIdempotencyToken(ctx context.Context) string {
	token, _ := ctx.Value(idempotencyTokenKey{}).(string)
	return token
}

// identity holds the operation name and the arguments that distinguish mutations under one idempotency token. It is
// nil for an internal step, which each repetition executes anew.
type identity []string

func (i identity) deriveRequestID(token string) []byte {
	var encoded []byte
	for _, field := range i {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
	}
	digest := sha256.Sum256(append(encoded, token...))
	return digest[:protocol.RequestIDBytes]
}

// newRequest fixes the ID and the deadline (R5) of a mutation that carries payloadBytes.
func (c *cellClient) newRequest(ctx context.Context, fields identity, payloadBytes int) (*protocol.Request, error) {
	logTime, err := c.router.GetLogTime(ctx)
	if err != nil {
		return nil, protocol.WithoutEffect(err)
	}
	request := &protocol.Request{
		DeadlineLogTime:  logTime + chunkio.ComputeRequestTimeout(payloadBytes).Milliseconds(),
		SupportedVersion: protocol.SupportedClusterVersion,
		Origin:           protocol.GetWriteOrigin(ctx, c.router.GetClusterVersion()),
	}
	if token := getIdempotencyToken(ctx); token != "" && fields != nil {
		request.Id, request.HasIdempotencyToken = fields.deriveRequestID(token), true
	} else {
		request.Id = make([]byte, protocol.RequestIDBytes)
		_, _ = rand.Read(request.Id) // It never fails.
	}
	return request, nil
}

// newTokenRequest returns a request whose outcome is kept for at least timeout, and which can apply for as long.
func (c *cellClient) newTokenRequest(ctx context.Context, id []byte, timeout time.Duration) (*protocol.Request, error) {
	logTime, err := c.router.GetLogTime(ctx)
	if err != nil {
		return nil, protocol.WithoutEffect(err)
	}
	return &protocol.Request{
		Id: id, DeadlineLogTime: logTime + timeout.Milliseconds(), HasIdempotencyToken: true,
		SupportedVersion: protocol.SupportedClusterVersion,
		Origin:           protocol.GetWriteOrigin(ctx, c.router.GetClusterVersion()),
	}, nil
}

// requestClock converts the deadline of one request to the log time of each cell that it is sent to.
type requestClock struct {
	// cell is the one whose log time the deadline is in, or nil before the first attempt.
	cell *cellClient
	// startTime is when the first deadline was computed.
	startTime time.Time
}

// prepareRequest returns the request for an attempt in cell. previous is that of the last attempt, or nil. All attempts
// have the same ID and, on this process's clock, the same deadline.
func (r *requestClock) prepareRequest(
	ctx context.Context, cell *cellClient, previous *protocol.Request, fields identity, payloadBytes int,
) (request *protocol.Request, err error) {
	if previous != nil && (r.cell == nil || r.cell == cell) {
		return previous, nil
	}
	if request, err = cell.newRequest(ctx, fields, payloadBytes); err != nil {
		return nil, err
	}
	if previous == nil {
		r.startTime = time.Now()
	} else {
		request.Id = previous.Id
		request.DeadlineLogTime -= time.Since(r.startTime).Milliseconds()
	}
	r.cell = cell
	return request, nil
}

// mutate is mutateInOrder for a mutation that cannot undo a later one.
func (c *Client) mutate(
	ctx context.Context, target cellTarget, fields identity, mutation *protocol.Mutation,
) (*protocol.Outcome, error) {
	return c.mutateInOrder(ctx, target, fields, nil, mutation)
}

// mutateInOrder applies mutation at most once, and first derives its Request from fields unless it has one, which
// needs a pinned target. Once abandoned, it overtakes no later write of owner (R23). An outcome other than Code_OK is
// returned as an error.
func (c *Client) mutateInOrder(
	ctx context.Context, target cellTarget, fields identity, owner *protocol.Owner, mutation *protocol.Mutation,
) (outcome *protocol.Outcome, err error) {
	defer requesttrace.End(ctx, requesttrace.Commit)
	write := c.startWrite(ctx, target, owner, 0)
	defer func() { write.end(outcome, err) }()
	var clock requestClock
	return callOwner(ctx, c, target, func(cell *cellClient) (_ *protocol.Outcome, err error) {
		startTime := time.Now()
		if mutation.Request, err = clock.prepareRequest(ctx, cell, mutation.Request, fields, 0); err != nil {
			return nil, err
		}
		mutation.SourceVersionId = getStoredSourceVersion(ctx, mutation.Request)
		// Cluster version 2 refuses these fields, and has only one cell.
		if refusal := mutation.GetRefuseRequest(); refusal != nil && c.cells.GetMap().List != nil {
			refusal.Bucket, refusal.Key = target.Bucket, target.Key
		}
		return cell.sendMutation(ctx, owner, mutation, startTime)
	})
}

// sendMutation waits for missing volumes until protocol.UnavailableTimeout after startTime.
func (c *cellClient) sendMutation(
	ctx context.Context, owner *protocol.Owner, mutation *protocol.Mutation, startTime time.Time,
) (outcome *protocol.Outcome, err error) {
	var backoff retry.Backoff
	for {
		if owner != nil {
			outcome, err = routing.MutateInOrder(ctx, c.router, owner, mutation, protocol.BaseRequestTimeout)
		} else {
			outcome, err = routing.CallLeaderWithTimeout(
				ctx, c.router, protocol.MethodMutate, mutation, protocol.BaseRequestTimeout)
		}
		if err == nil {
			return outcome, getOutcomeError(outcome)
		}
		if protocol.GetCode(err) != protocol.Code_TOO_FEW_VOLUMES ||
			time.Since(startTime) >= protocol.UnavailableTimeout {
			return nil, err
		}
		if err := backoff.Wait(ctx); err != nil {
			return nil, protocol.WithoutEffect(err)
		}
	}
}

// query admits and makes a linearizable read of the metadata. Access keys are control traffic, which never waits
// behind other requests (R24).
func (c *Client) query(ctx context.Context, target cellTarget, query *protocol.Query) (*protocol.QueryResult, error) {
	if query.GetListAccessKeys() != nil {
		return c.cells.FindCell(target).sendQuery(ctx, query)
	}
	if err := c.checkAdmission(ctx, c.cells.FindCell(target), admission.Read); err != nil {
		return nil, err
	}
	return c.runAdmittedQuery(ctx, target, query)
}

// runAdmittedQuery is query for a step that finishes admitted work.
func (c *Client) runAdmittedQuery(
	ctx context.Context, target cellTarget, query *protocol.Query,
) (*protocol.QueryResult, error) {
	activity := c.cells.FindCell(target).admission.StartActivity(ctx, admission.Read)
	result, err := callOwner(ctx, c, target, func(cell *cellClient) (*protocol.QueryResult, error) {
		return cell.sendQuery(ctx, query)
	})
	activity.End(!errors.Is(exportError(err), ErrUnavailable))
	return result, err
}

// sendQuery sends a copy of query, which concurrent calls may share.
func (c *cellClient) sendQuery(ctx context.Context, query *protocol.Query) (*protocol.QueryResult, error) {
	result, err := routing.CallAny(ctx, c.router, protocol.MethodQuery, &protocol.Query{
		Operation: query.Operation, AcceptsUndelivered: query.AcceptsUndelivered,
		SupportedVersion: protocol.SupportedClusterVersion,
	})
	requesttrace.End(ctx, requesttrace.Lookup)
	return result, protocol.WithoutEffect(err)
}

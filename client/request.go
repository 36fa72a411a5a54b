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
	}, nil
}

// mutate is mutateInOrder for a mutation that cannot undo a later one.
func (c *Client) mutate(
	ctx context.Context, cell *cellClient, fields identity, mutation *protocol.Mutation,
) (*protocol.Outcome, error) {
	return c.mutateInOrder(ctx, cell, fields, nil, mutation)
}

// mutateInOrder applies mutation at most once, and first derives its Request from fields unless it has one. Once
// abandoned, it overtakes no later write of owner (R23). An outcome other than Code_OK is returned as an error.
func (c *Client) mutateInOrder(
	ctx context.Context, cell *cellClient, fields identity, owner *protocol.Owner, mutation *protocol.Mutation,
) (outcome *protocol.Outcome, err error) {
	defer requesttrace.End(ctx, requesttrace.Commit)
	write := c.startWrite(ctx, owner, 0)
	defer func() { write.end(outcome, err) }()
	startTime := time.Now()
	if mutation.Request == nil {
		if mutation.Request, err = cell.newRequest(ctx, fields, 0); err != nil {
			return nil, err
		}
	}
	mutation.SourceVersionId = getStoredSourceVersion(ctx, mutation.Request)
	var backoff retry.Backoff
	for {
		if owner != nil {
			outcome, err = routing.MutateInOrder(ctx, cell.router, owner, mutation, protocol.BaseRequestTimeout)
		} else {
			outcome, err = routing.CallLeaderWithTimeout(
				ctx, cell.router, protocol.MethodMutate, mutation, protocol.BaseRequestTimeout)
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
func (c *Client) query(ctx context.Context, cell *cellClient, query *protocol.Query) (*protocol.QueryResult, error) {
	if query.GetListAccessKeys() != nil {
		return cell.sendQuery(ctx, query)
	}
	if err := c.checkAdmission(ctx, admission.Read); err != nil {
		return nil, err
	}
	return c.runAdmittedQuery(ctx, cell, query)
}

// runAdmittedQuery is query for a step that finishes admitted work.
func (c *Client) runAdmittedQuery(
	ctx context.Context, cell *cellClient, query *protocol.Query,
) (*protocol.QueryResult, error) {
	activity := c.admission.StartActivity(ctx, admission.Read)
	result, err := cell.sendQuery(ctx, query)
	activity.End(!errors.Is(exportError(err), ErrUnavailable))
	return result, err
}

func (c *cellClient) sendQuery(ctx context.Context, query *protocol.Query) (*protocol.QueryResult, error) {
	query.SupportedVersion = protocol.SupportedClusterVersion
	result, err := routing.CallAny(ctx, c.router, protocol.MethodQuery, query)
	requesttrace.End(ctx, requesttrace.Lookup)
	return result, protocol.WithoutEffect(err)
}

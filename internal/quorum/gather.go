package quorum

import (
	"context"
	"errors"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// QueryTimeout is how long a query waits for the replies beyond a majority.
	QueryTimeout = 500 * time.Millisecond
	// SyncTimeout bounds a call that includes a sync.
	SyncTimeout = 2 * time.Second
)

// Gather starts one call per target and returns the successful responses once all calls have completed,
// timeout has passed, ctx is done, or isEnough, which may be nil, accepts them. The error joins those of the
// failed calls, and leaves the responses valid.
func Gather[Target comparable, Response any](
	ctx context.Context, timeout time.Duration, targets []Target,
	start func(Target, func(Response, *buffer.Buffer, error)) rpc.Call,
	isEnough func(map[Target]Response) bool,
) (map[Target]Response, error) {
	type result struct {
		target   Target
		response Response
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan result, len(targets))
	for _, target := range targets {
		call := start(target, func(response Response, _ *buffer.Buffer, err error) {
			results <- result{target, response, err}
		})
		defer call.Cancel()
	}
	responses := make(map[Target]Response, len(targets))
	var callErrors error
	for range targets {
		if isEnough != nil && isEnough(responses) {
			break
		}
		select {
		case result := <-results:
			if result.err == nil {
				responses[result.target] = result.response
			}
			callErrors = errors.Join(callErrors, result.err)
		case <-ctx.Done():
			return responses, callErrors
		}
	}
	return responses, callErrors
}

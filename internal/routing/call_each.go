package routing

import (
	"context"
	"fmt"
	"iter"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// CallEach calls a read-only method once on every voting coordinator that router knows, and yields the results as they
// arrive, for at most protocol.UnavailableTimeout. The caller must not modify request afterwards.
func CallEach[Request, Response rpc.Message](
	ctx context.Context, router *Router, method rpc.Method[Request, Response], request Request,
) iter.Seq2[Response, error] {
	type result struct {
		response Response
		err      error
	}
	return func(yield func(Response, error) bool) {
		ctx, cancel := context.WithTimeout(ctx, protocol.UnavailableTimeout)
		defer cancel()
		members := router.members.Load()
		results := make(chan result, members.votingCount)
		for index, peer := range members.peers[:members.votingCount] {
			go func() {
				response, err := method.Call(ctx, peer, request)
				if err != nil {
					err = fmt.Errorf("coordinator %s: %w", members.addresses[index], err)
				}
				results <- result{response, err}
			}()
		}
		for range members.votingCount {
			if next := <-results; !yield(next.response, next.err) {
				return
			}
		}
	}
}

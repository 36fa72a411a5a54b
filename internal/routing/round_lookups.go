package routing

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// LookUpInRound is JoinRound, WaitForStart and LookUp, and sets request.AcceptsUnconfirmed if it returns a round. The
// round's request and all its lookups for one coordinator share a write, which the last of them makes.
func (r *Router) LookUpInRound(
	ctx context.Context, request *protocol.LookupRequest,
) (*protocol.LookupResponse, *Round, error) {
	round := r.joinRound(true)
	round.WaitForStart()
	request.AcceptsUnconfirmed = round != nil
	response, err := r.lookUp(ctx, request, round)
	return response, round, err
}

// finishQueuing writes the deferred requests of round, if no more are to come. round may be nil.
func (round *Round) finishQueuing() {
	if round != nil && round.unqueuedCount.Add(-1) == 0 {
		for _, call := range round.calls {
			call.Flush()
		}
	}
}

// adoptCall is finishQueuing for a lookup whose write is deferred.
func (round *Round) adoptCall(lookup rpc.Call) {
	if !slices.ContainsFunc(round.calls, lookup.SharesConnectionWith) {
		lookup.Flush()
	}
	round.finishQueuing()
}

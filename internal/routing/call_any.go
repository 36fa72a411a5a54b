package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// viewRefreshInterval is how soon a router that only looks keys up learns of a new member.
const viewRefreshInterval = time.Second

// errLaggingMember rejects a row that no round can confirm. Its member answers promptly, so no hedge would avoid it.
var errLaggingMember = errors.New("the coordinator's log ends before a known read index")

// CallAny calls a read-only method on any voting coordinator, and on others if that one fails or is slow. It returns
// Code_OVERLOADED at once if a coordinator is overloaded and no other answers, and Code_UNAVAILABLE after
// protocol.UnavailableTimeout.
func CallAny[Request, Response rpc.Message](
	ctx context.Context, router *Router, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	return callReader(ctx, router, method, request, rand.Uint64(), false, nil)
}

var methodPooledLookup = protocol.MethodLookup.WithResponsePool(protocol.LookupResponseFromVTPool)

// LookUp is CallAny for a lookup, which non-voting coordinators serve too. It prefers the same coordinator for the same
// key, which partitions the rows that the coordinators cache. The caller may return the response to its pool.
func (r *Router) LookUp(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	return r.lookUp(ctx, request, nil)
}

func (r *Router) lookUp(
	ctx context.Context, request *protocol.LookupRequest, round *Round,
) (*protocol.LookupResponse, error) {
	now, last := time.Now().UnixNano(), r.lastRefreshTime.Load()
	if time.Duration(now-last).Abs() >= viewRefreshInterval && r.lastRefreshTime.CompareAndSwap(last, now) {
		r.RequestViews()
	}
	return callReader(ctx, r, methodPooledLookup, request, xxh3.HashString(request.Key), true, round)
}

// callReader leaves the lookupWrites of round before it first waits. round may be nil.
func callReader[Request, Response rpc.Message](
	ctx context.Context, router *Router, method rpc.Method[Request, Response], request Request, affinity uint64,
	isLookup bool, round *Round,
) (Response, error) {
	member := round.getLookupMember()
	defer member.Leave()
	var backoff retry.Backoff
	var zero Response
	startTime := time.Now()
	for spentTime := time.Duration(0); ctx.Err() == nil; spentTime = time.Since(startTime) {
		members, isOverloaded := router.members.Load(), false
		if members.votingCount == 0 {
			member.Leave()
			// Only a view shows which coordinators belong to the caller's cluster.
			discovery := leaderCall{router: router, stopwatch: async.StartStopwatch(), timeout: noTimeout}
			if _, err := discovery.waitForLeader(ctx); err != nil {
				return zero, protocol.WithCode(protocol.Code_UNAVAILABLE, err)
			}
			continue
		}
		memberCount, hedger := members.votingCount, &router.hedger
		if isLookup {
			memberCount, hedger = len(members.addresses), &router.lookupHedger
		}
		lastResult := router.rounds.lastResult.Load()
		firstIndex := members.selectReader(affinity, memberCount, router.leader.Load().address)
		var pausedTime time.Duration
		call := retry.HedgedCall[Response]{
			Targets: members.healths[:memberCount], Affinity: uint64(firstIndex),
			Timeout: protocol.UnavailableTimeout, SpentTime: spentTime, PausedTime: &pausedTime,
			Start: func(index int, callback func(Response, *buffer.Buffer, error)) rpc.Call {
				defer member.Leave()
				return method.Start(members.peers[index].WithDirectWrite().WithGroupOf(&member), request, nil, callback)
			},
			Verify: func(reply retry.Reply[Response]) error {
				if row, _ := any(reply.Response).(*protocol.LookupResponse); lastResult.isAheadOf(row) {
					members.healths[reply.TargetIndex].MarkSlow()
					return errLaggingMember
				}
				code := protocol.GetCode(reply.Err)
				if code != protocol.Code_OVERLOADED && code != protocol.Code_INTERNAL &&
					code != protocol.Code_UNIMPLEMENTED && !isCoordinatorFailure(code) {
					return nil
				}
				isOverloaded = isOverloaded || code == protocol.Code_OVERLOADED
				router.RequestViews()
				return reply.Err
			},
			// A brief lag does not warrant the full suspicion of a failure.
			IsPermanent: func(err error) bool { return errors.Is(err, errLaggingMember) },
		}
		if member.IsInGroup() {
			call.GetSendTime = round.getSendTime
		}
		members.pendingReadCounts[firstIndex].Add(1)
		reply, err := call.Run(ctx, hedger)
		members.pendingReadCounts[firstIndex].Add(-1)
		startTime = startTime.Add(pausedTime)
		switch {
		case err == nil:
			return reply.Response, reply.Err
		case router.isClosed():
			return zero, protocol.WithCode(protocol.Code_UNAVAILABLE, ErrClosed)
		case isOverloaded:
			return zero, protocol.WithCode(protocol.Code_OVERLOADED, err)
		case errors.Is(err, rpc.ErrWrongSecret) || time.Since(startTime) >= protocol.UnavailableTimeout:
			return zero, protocol.WithCode(protocol.Code_UNAVAILABLE, err)
		}
		_ = backoff.Wait(ctx) // The loop condition checks ctx.
	}
	return zero, protocol.WithCode(protocol.Code_UNAVAILABLE, async.GetContextError(ctx))
}

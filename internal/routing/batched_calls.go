package routing

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// CallBegin calls method, which is a variant of protocol.MethodBegin, on the leader. It is CallLeaderWithTimeout with
// protocol.BaseRequestTimeout, except that concurrent calls share writes for as long as the leader asks for that.
func (r *Router) CallBegin(
	ctx context.Context, method rpc.Method[*protocol.BeginRequest, *protocol.BeginResponse],
	request *protocol.BeginRequest,
) (*protocol.BeginResponse, error) {
	response, err := callInWriteWindow(ctx, r, method, request, nil)
	if err == nil {
		r.writeWindow.Store(int64(response.GetWriteWindow()))
	}
	return response, err
}

// CallCommit is CallBegin for protocol.MethodCommit.
func (r *Router) CallCommit(ctx context.Context, commit *protocol.Commit) (*protocol.Outcome, error) {
	return callInWriteWindow(ctx, r, protocol.MethodCommit, commit, nil)
}

// CallLeaderPipelined is CallCommit for any method. It calls onSent once an attempt is queued on the leader's
// connection, so that a call that begins afterwards arrives later unless one of them is repeated.
func CallLeaderPipelined[Request, Response rpc.Message](
	ctx context.Context, router *Router, method rpc.Method[Request, Response], request Request, onSent func(),
) (Response, error) {
	return callInWriteWindow(ctx, router, method, request, onSent)
}

func callInWriteWindow[Request, Response rpc.Message](
	ctx context.Context, router *Router, method rpc.Method[Request, Response], request Request, onSent func(),
) (Response, error) {
	return callLeader(ctx, router, protocol.BaseRequestTimeout,
		func(leader *leaderState, callback func(Response, *buffer.Buffer, error)) rpc.Call {
			peer := leader.peer.WithDirectWrite().WithWriteWindow(time.Duration(router.writeWindow.Load()))
			if onSent != nil {
				defer onSent()
			}
			return method.Start(peer, request, nil, callback)
		})
}

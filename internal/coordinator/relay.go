package coordinator

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// relayRoute is a leader whose view this follower has fetched for a caller. Calls are forwarded only for a while after
// that, so callers that merely have a stale view are still redirected.
type relayRoute struct {
	peer   rpc.Peer
	term   uint64
	expiry time.Time
}

func (c *coordinator) serveView(
	ctx context.Context, request *protocol.ViewRequest, payload *buffer.Buffer, reply rpc.Reply[*protocol.View],
) {
	payload.Release()
	status := c.node.GetStatus()
	if !request.RequestsRelay || status.LeaderAddress == "" || status.LeaderAddress == c.config.AdvertiseAddress {
		view, err := c.getView(ctx, request)
		sendReply(reply, view, err)
		return
	}
	peer := c.client.GetPeer(status.LeaderAddress).WithCluster(uint64(status.ClusterID))
	protocol.MethodGetView.Start(peer, &protocol.ViewRequest{VolumesVersion: request.VolumesVersion}, nil,
		func(view *protocol.View, _ *buffer.Buffer, err error) {
			if err != nil || view.LeaderAddress != status.LeaderAddress {
				reply.Fail(protocol.NewNotLeaderError())
				return
			}
			c.relay.Store(&relayRoute{peer: peer, term: view.Term, expiry: time.Now().Add(protocol.BaseRequestTimeout)})
			view.IsRelayed = true
			reply.Send(view, nil)
		})
}

// forwardToLeader lends the call this coordinator's credentials, so the caller's role must have been checked.
func forwardToLeader[Request, Response rpc.Message](
	ctx context.Context, c *coordinator, method rpc.Method[Request, Response], request Request, reply rpc.Reply[Response],
) {
	route := c.relay.Load()
	if route == nil || route.term != c.node.GetStatus().Term || time.Now().After(route.expiry) {
		reply.Fail(protocol.NewNotLeaderError())
		return
	}
	c.logRelayedChange(ctx, request)
	method.Start(route.peer, request, nil, func(response Response, _ *buffer.Buffer, err error) {
		if err != nil {
			err = protocol.WithCode(protocol.GetCode(err), err)
		}
		sendReply(reply, response, err)
	})
}

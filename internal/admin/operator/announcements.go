package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// ClearAnnouncements makes every coordinator forget that a cell is expected at its address (R33). It needs no leader,
// because an announcement prevents the formation of a cluster.
func (c *Client) ClearAnnouncements(ctx context.Context) error {
	addresses := c.GetConfiguredCoordinators()
	views, _ := quorum.Gather(ctx, quorum.SyncTimeout, addresses,
		func(address string, callback func(*protocol.View, *buffer.Buffer, error)) rpc.Call {
			return protocol.MethodGetView.Start(c.Router.GetCoordinatorPeer(address), &protocol.ViewRequest{}, nil, callback)
		}, nil)
	for _, view := range views {
		if view.LeaderAddress != "" {
			addresses = view.CoordinatorAddresses
		}
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	replies, err := quorum.Gather(ctx, quorum.SyncTimeout, addresses,
		func(address string, callback func(*protocol.Empty, *buffer.Buffer, error)) rpc.Call {
			peer := c.Router.GetCoordinatorPeer(address)
			return protocol.MethodClearAnnouncement.Start(peer, &protocol.Empty{}, nil, callback)
		}, nil)
	if len(replies) < len(addresses) {
		return fmt.Errorf("only %d of the coordinators %q have confirmed, and the others would undo that: %w",
			len(replies), addresses, cmp.Or(err, context.DeadlineExceeded))
	}
	return nil
}

package txn

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestKeepaliveOvertakesBlockedBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var goroutines sync.WaitGroup
		t.Cleanup(goroutines.Wait)
		fabric, server := rpctest.NewFabric(), rpc.NewServer(slog.New(slog.DiscardHandler))
		listener, err := fabric.NewHost("leader").Listen("leader")
		require.NoError(t, err)
		protocol.MethodBegin.HandleInline(server,
			func(_ context.Context, _ *protocol.BeginRequest, _ *buffer.Buffer, reply rpc.Reply[*protocol.BeginResponse]) {
				<-t.Context().Done()
				reply.Fail(context.Canceled)
			})
		protocol.MethodKeepalive.Handle(server, func(context.Context, *protocol.KeepaliveRequest) (*protocol.Empty, error) {
			return &protocol.Empty{}, nil
		})
		goroutines.Go(func() { server.Serve(t.Context(), listener) })
		client := rpc.NewClient(fabric.NewHost("gateway"))
		t.Cleanup(client.Close)

		peer := client.GetPeer("leader")
		protocol.MethodBegin.Start(peer, &protocol.BeginRequest{}, nil,
			func(*protocol.BeginResponse, *buffer.Buffer, error) {})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = protocol.MethodKeepalive.Call(ctx, peer, &protocol.KeepaliveRequest{})
		require.NoError(t, err)
	})
}

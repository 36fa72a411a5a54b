package routing

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// BenchmarkCallAny measures both sides of an empty hedged call over TLS, with many callers on one connection.
func BenchmarkCallAny(b *testing.B) {
	network, err := rpc.NewTLSNetwork(rpc.GenerateSecret())
	require.NoError(b, err)
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(b, err)
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	request := &protocol.LookupRequest{}
	response := &protocol.LookupResponse{}
	protocol.MethodLookup.HandleInline(server,
		func(_ context.Context, _ *protocol.LookupRequest, _ *buffer.Buffer,
			reply rpc.Reply[*protocol.LookupResponse]) {
			reply.Send(response, nil)
		})
	server.SetIdentity(listener.Addr().String(), func() uint64 { return 1 })
	protocol.MethodGetView.Handle(server, func(context.Context, *protocol.ViewRequest) (*protocol.View, error) {
		return &protocol.View{
			ClusterId: 1, Term: 1, LeaderAddress: listener.Addr().String(), ClusterVersion: protocol.SupportedClusterVersion,
		}, nil
	})
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(b.Context(), listener) })
	b.Cleanup(serving.Wait)
	rpcClient := rpc.NewClient(network)
	defer rpcClient.Close()
	router := New(rpcClient, []string{listener.Addr().String()})
	defer router.Close()

	b.ReportAllocs()
	b.SetParallelism(256)
	b.RunParallel(func(iterations *testing.PB) {
		for ctx := context.WithoutCancel(b.Context()); iterations.Next(); {
			if _, err := CallAny(ctx, router, protocol.MethodLookup, request); err != nil {
				b.Error(err)
			}
		}
	})
}

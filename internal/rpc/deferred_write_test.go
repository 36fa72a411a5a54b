package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestDeferredRequestWaitsForAFlushOrAnotherWrite(t *testing.T) {
	runOnFabric(t, func(t *testing.T, _ *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		var requestCount atomic.Int64
		methodControl.Handle(server, func(context.Context, *protocol.Header) (*protocol.Empty, error) {
			requestCount.Add(1)
			return &protocol.Empty{}, nil
		})
		startCall := func(peer rpc.Peer) rpc.Call {
			defer synctest.Wait()
			return methodControl.Start(peer, &protocol.Header{}, nil, func(*protocol.Empty, *buffer.Buffer, error) {})
		}
		_, err := methodControl.Call(t.Context(), peer, &protocol.Header{})
		require.NoError(t, err)
		synctest.Wait()

		first := startCall(peer.WithDeferredWrite())
		startCall(peer.WithDeferredWrite())
		require.EqualValues(t, 1, requestCount.Load())
		first.Flush()
		synctest.Wait()
		require.EqualValues(t, 3, requestCount.Load())

		startCall(peer.WithDeferredWrite())
		startCall(peer)
		require.EqualValues(t, 5, requestCount.Load())
	})
}

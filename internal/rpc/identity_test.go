package rpc_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

type identifiedServer struct {
	clusterID, callCount atomic.Uint64
}

func startIdentifiedServer(t *testing.T, fabric *rpctest.Fabric, address string) *identifiedServer {
	started, server := &identifiedServer{}, rpc.NewServer(slog.New(slog.DiscardHandler))
	server.SetIdentity(address, started.clusterID.Load)
	methodControl.HandleInline(server,
		func(_ context.Context, _ *protocol.Header, _ *buffer.Buffer, reply rpc.Reply[*protocol.Empty]) {
			started.callCount.Add(1)
			reply.Send(nil, nil)
		})
	listener, err := fabric.NewHost(address).Listen(address)
	require.NoError(t, err)
	var group sync.WaitGroup
	group.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(group.Wait)
	return started
}

func callControl(t *testing.T, peer rpc.Peer) error {
	_, err := methodControl.Call(t.Context(), peer, &protocol.Header{})
	return err
}

var methodOfOtherRole = rpc.NewMethod[protocol.Empty, protocol.Empty](
	250, "Other", rpc.Control, rpc.TrustedToCoordinator)

func TestWrongNodeExecutesNothingAndIsLeft(t *testing.T) {
	for name, send := range map[string]func(*testing.T, rpc.Peer){
		"call": func(t *testing.T, peer rpc.Peer) {
			err := callControl(t, peer)
			require.ErrorIs(t, err, rpc.ErrNotSent)
			require.ErrorContains(t, err, `advertises "b:1"`)
		},
		"one-way request": func(t *testing.T, peer rpc.Peer) {
			require.NoError(t, methodControl.Send(peer, &protocol.Header{}, nil))
		},
		"method of another role at an alias": func(t *testing.T, peer rpc.Peer) {
			_, err := methodOfOtherRole.Call(t.Context(), peer.WithAlias(), &protocol.Empty{})
			require.ErrorIs(t, err, rpc.ErrNotSent)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fabric := rpctest.NewFabric()
				expected, other := startIdentifiedServer(t, fabric, "a:1"), startIdentifiedServer(t, fabric, "b:1")
				fabric.Redirect("a:1", "b:1")
				peer := connectPeer(t, fabric.NewHost("client"), "a:1")
				send(t, peer)
				synctest.Wait()
				fabric.Redirect("a:1", "")
				time.Sleep(time.Second)
				require.NoError(t, callControl(t, peer))
				require.EqualValues(t, 1, expected.callCount.Load())
				require.Zero(t, other.callCount.Load())
			})
		})
	}
}

func TestAliasIsAcceptedOnlyOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startIdentifiedServer(t, fabric, "a:1")
		fabric.Redirect("alias:1", "a:1")
		peer := connectPeer(t, fabric.NewHost("client"), "alias:1")
		require.NoError(t, callControl(t, peer.WithAlias()))
		require.ErrorIs(t, callControl(t, peer), rpc.ErrNotSent)
		require.NoError(t, callControl(t, peer.WithAlias()))
	})
}

func TestClusterIsCheckedForEachCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		server := startIdentifiedServer(t, fabric, "a:1")
		peer := connectPeer(t, fabric.NewHost("client"), "a:1")
		var refusal *rpc.WrongPeerError
		require.ErrorAs(t, callControl(t, peer.WithCluster(7)), &refusal)
		require.True(t, refusal.IsEmpty())

		server.clusterID.Store(7)
		require.NoError(t, callControl(t, peer.WithCluster(7)))

		server.clusterID.Store(8)
		require.ErrorAs(t, callControl(t, peer.WithCluster(7)), &refusal)
		require.Equal(t, rpc.Identity{Address: "a:1", ClusterID: 8}, refusal.Actual)
		require.NoError(t, callControl(t, peer))
		require.EqualValues(t, 2, server.callCount.Load())
	})
}

// The wrong node may have executed a call that accepts an alias, so the end of its connection must not deny that.
func TestCallThatIsPendingAtTheWrongNodeHasAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startIdentifiedServer(t, fabric, "b:1")
		fabric.Redirect("a:1", "b:1")
		peer := connectPeer(t, fabric.NewHost("client"), "a:1")
		require.ErrorIs(t, callControl(t, peer), rpc.ErrNotSent)
		fabric.Block("b:1", "client")
		require.Equal(t, protocol.Code_OUTCOME_UNKNOWN, protocol.GetCode(callControl(t, peer.WithAlias())))
	})
}

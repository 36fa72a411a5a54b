package rpc_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

var (
	methodEcho    = rpc.NewMethod[protocol.Header, protocol.Header](244, "Echo", rpc.Bulk, rpc.TrustedToCoordinator)
	methodControl = rpc.NewMethod[protocol.Header, protocol.Empty](245, "Control", rpc.Control, rpc.TrustedToCoordinator)
)

func TestMain(m *testing.M) {
	buffer.EnablePoisoning()
	goleak.VerifyTestMain(m)
}

func startServer(t *testing.T, network rpc.Network, address string) (*rpc.Server, string) {
	listener, err := network.Listen(address)
	require.NoError(t, err)
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	methodEcho.HandleWithPayload(server,
		func(_ context.Context, request *protocol.Header, payload *buffer.Buffer) (*protocol.Header, *buffer.Buffer,
			error) {
			return request, payload.Retain(), nil
		})
	var group sync.WaitGroup
	group.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(group.Wait)
	return server, listener.Addr().String()
}

func connectPeer(t *testing.T, network rpc.Network, address string) rpc.Peer {
	client := rpc.NewClient(network)
	t.Cleanup(client.Close)
	return client.GetPeer(address)
}

func newTLSNetwork(t *testing.T, secret rpc.Secret) rpc.Network {
	network, err := rpc.NewTLSNetwork(secret)
	require.NoError(t, err)
	return network
}

func runOnFabric(t *testing.T, test func(t *testing.T, fabric *rpctest.Fabric, server *rpc.Server, peer rpc.Peer)) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		server, address := startServer(t, fabric.NewHost("server"), "server:1")
		test(t, fabric, server, connectPeer(t, fabric.NewHost("client"), address))
	})
}

func TestConcurrentCallsOverTLSReturnTheirOwnReplies(t *testing.T) {
	secret := rpc.GenerateSecret()
	_, address := startServer(t, newTLSNetwork(t, secret), "127.0.0.1:0")
	peer := connectPeer(t, newTLSNetwork(t, secret), address)
	var group sync.WaitGroup
	for index := range 96 {
		group.Go(func() {
			expected := make([]byte, 1<<(index%24)-1)
			_, _ = rand.Read(expected)
			request := &protocol.Header{Name: fmt.Sprint(index), Value: string(bytes.Repeat([]byte("v"), index*100))}
			response, payload, err := methodEcho.CallWithPayload(t.Context(), peer, request, buffer.Wrap(expected))
			if assert.NoError(t, err) {
				assert.True(t, request.EqualVT(response))
				assert.True(t, bytes.Equal(expected, payload.Bytes()))
				payload.Release()
			}
		})
	}
	group.Wait()
}

func TestWrongSecretIsRefused(t *testing.T) {
	_, address := startServer(t, newTLSNetwork(t, rpc.GenerateSecret()), "127.0.0.1:0")
	_, err := methodEcho.Call(
		t.Context(), connectPeer(t, newTLSNetwork(t, rpc.GenerateSecret()), address), &protocol.Header{})
	require.ErrorIs(t, err, rpc.ErrWrongSecret)
	require.ErrorIs(t, err, rpc.ErrNotSent)
}

func TestUnknownMethodOfThePreviousReleaseIsUnimplemented(t *testing.T) {
	runOnFabric(t, func(t *testing.T, _ *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		methodControl.Handle(server, func(context.Context, *protocol.Header) (*protocol.Empty, error) {
			return nil, &rpc.Error{Code: rpc.CodeInternal, Message: "this node does not serve method 245"}
		})
		_, err := methodControl.Call(t.Context(), peer, &protocol.Header{})
		require.Equal(t, protocol.Code_UNIMPLEMENTED, protocol.GetCode(err))
	})
}

func TestErrorKeepsCodeAndMessage(t *testing.T) {
	runOnFabric(t, func(t *testing.T, _ *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		_, err := methodControl.Call(t.Context(), peer, &protocol.Header{})
		require.ErrorContains(t, err, "does not serve method 245")
		require.Equal(t, protocol.Code_UNIMPLEMENTED, protocol.GetCode(err))

		methodControl.Handle(server, func(context.Context, *protocol.Header) (*protocol.Empty, error) {
			return nil, fmt.Errorf("begin: %w", protocol.NewNotLeaderError())
		})
		_, err = methodControl.Call(t.Context(), peer, &protocol.Header{})
		require.Equal(t, protocol.Code_NOT_LEADER, protocol.GetCode(err))
		require.ErrorContains(t, err, "begin: coordinator is not the leader")
	})
}

func TestOneWayRequestsArriveInOrder(t *testing.T) {
	runOnFabric(t, func(t *testing.T, _ *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		var expected, actual []string
		methodControl.HandleInline(server,
			func(_ context.Context, request *protocol.Header, _ *buffer.Buffer, reply rpc.Reply[*protocol.Empty]) {
				actual = append(actual, request.Name)
				reply.Send(&protocol.Empty{}, nil)
			})
		for index := range 1000 {
			expected = append(expected, fmt.Sprint(index))
			require.NoError(t, methodControl.Send(peer, &protocol.Header{Name: expected[index]}, nil))
		}
		synctest.Wait()
		require.Equal(t, expected, actual)
	})
}

func TestSilentPeerFailsCallAndReconnects(t *testing.T) {
	runOnFabric(t, func(t *testing.T, fabric *rpctest.Fabric, _ *rpc.Server, peer rpc.Peer) {
		callEcho := func() protocol.Code {
			_, err := methodEcho.Call(t.Context(), peer, &protocol.Header{})
			return protocol.GetCode(err)
		}
		require.Equal(t, protocol.Code_OK, callEcho())
		fabric.Isolate("server")
		require.Equal(t, protocol.Code_OUTCOME_UNKNOWN, callEcho())
		require.Equal(t, protocol.Code_UNAVAILABLE, callEcho())
		fabric.Heal()
		time.Sleep(time.Second)
		require.Equal(t, protocol.Code_OK, callEcho())
	})
}

func TestIdleConnectionWithCancelledCallIsClosedDuringPartition(t *testing.T) {
	runOnFabric(t, func(t *testing.T, fabric *rpctest.Fabric, _ *rpc.Server, peer rpc.Peer) {
		_, err := methodEcho.Call(t.Context(), peer, &protocol.Header{})
		require.NoError(t, err)
		fabric.Isolate("server")
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err = methodEcho.Call(ctx, peer, &protocol.Header{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(10 * time.Second)
		_, err = methodEcho.Call(t.Context(), peer, &protocol.Header{})
		require.ErrorIs(t, err, rpc.ErrNotSent, "the call must need a new connection")
	})
}

func TestSlowHandlerKeepsConnection(t *testing.T) {
	runOnFabric(t, func(t *testing.T, _ *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		methodControl.Handle(server, func(context.Context, *protocol.Header) (*protocol.Empty, error) {
			time.Sleep(time.Minute)
			return &protocol.Empty{}, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := methodControl.Call(ctx, peer, &protocol.Header{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = methodControl.Call(t.Context(), peer, &protocol.Header{})
		require.NoError(t, err)
	})
}

func TestSendQueueIsBounded(t *testing.T) {
	runOnFabric(t, func(t *testing.T, fabric *rpctest.Fabric, _ *rpc.Server, peer rpc.Peer) {
		fabric.Isolate("server")
		payload := buffer.Get(8 << 20)
		for range 100 {
			if errors.Is(methodEcho.Send(peer, &protocol.Header{}, payload), rpc.ErrOverloaded) {
				return
			}
		}
		t.Fatal("800 MiB were queued for an unreachable peer")
	})
}

func TestOnlyConcurrentCallsArePaced(t *testing.T) {
	runOnFabric(t, func(t *testing.T, fabric *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		measureSequentialCalls := func() time.Duration {
			startTime := time.Now()
			for range 100 {
				_, err := methodEcho.Call(t.Context(), peer, &protocol.Header{})
				require.NoError(t, err)
			}
			return time.Since(startTime)
		}
		methodControl.Handle(server, func(ctx context.Context, _ *protocol.Header) (*protocol.Empty, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		require.Zero(t, measureSequentialCalls())
		for range 1000 {
			methodControl.Start(peer, &protocol.Header{}, nil, func(*protocol.Empty, *buffer.Buffer, error) {})
		}
		require.Positive(t, measureSequentialCalls())
		fabric.ResetConnections("client")
		time.Sleep(time.Second)
		require.Zero(t, measureSequentialCalls())
	})
}

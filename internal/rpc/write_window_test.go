package rpc_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

const windowDuration = 4 * time.Millisecond

// heldCalls is a server that records the requests of methodControl, and leaves their replies to the test.
type heldCalls struct {
	peer       rpc.Peer
	mutex      sync.Mutex
	names      []string
	replies    []rpc.Reply[*protocol.Empty]
	replyCount atomic.Int64
}

func runWithHeldCalls(t *testing.T, test func(*testing.T, *heldCalls)) {
	runOnFabric(t, func(t *testing.T, _ *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		held := &heldCalls{peer: peer}
		methodControl.HandleInline(server,
			func(_ context.Context, request *protocol.Header, _ *buffer.Buffer, reply rpc.Reply[*protocol.Empty]) {
				held.mutex.Lock()
				defer held.mutex.Unlock()
				held.names, held.replies = append(held.names, request.Name), append(held.replies, reply)
			})
		test(t, held)
	})
}

// startCall returns the names of all requests that arrive without time passing.
func (h *heldCalls) startCall(name string, window time.Duration) []string {
	methodControl.Start(h.peer.WithWriteWindow(window), &protocol.Header{Name: name}, nil,
		func(*protocol.Empty, *buffer.Buffer, error) { h.replyCount.Add(1) })
	return h.listArrivals(0)
}

func (h *heldCalls) listArrivals(delay time.Duration) (names []string) {
	time.Sleep(delay)
	synctest.Wait()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	names, h.names = h.names, nil
	return names
}

// sendReply answers the oldest call, and returns the number of replies that have arrived without time passing.
func (h *heldCalls) sendReply(window time.Duration) int {
	h.replies[0].WithWriteWindow(window).Send(&protocol.Empty{}, nil)
	h.replies = h.replies[1:]
	synctest.Wait()
	return int(h.replyCount.Load())
}

func TestRequestsWaitForTheWindowOnlyOnABusyConnection(t *testing.T) {
	runWithHeldCalls(t, func(t *testing.T, held *heldCalls) {
		for range 4 {
			require.Len(t, held.startCall("few calls", windowDuration), 1)
		}
		time.Sleep(time.Millisecond)
		require.Empty(t, held.startCall("first", windowDuration))
		time.Sleep(time.Millisecond)
		require.Empty(t, held.startCall("second", windowDuration))
		require.Empty(t, held.listArrivals(windowDuration-2*time.Millisecond-1))
		require.Equal(t, []string{"first", "second"}, held.listArrivals(1))

		time.Sleep(windowDuration)
		require.Len(t, held.startCall("idle connection", windowDuration), 1)
	})
}

func TestOtherRequestEndsTheWindowAndKeepsTheOrder(t *testing.T) {
	runWithHeldCalls(t, func(t *testing.T, held *heldCalls) {
		for range 4 {
			held.startCall("", 0)
		}
		for range 3 {
			require.Empty(t, held.startCall("windowed", windowDuration))
			require.Equal(t, []string{"windowed", "urgent"}, held.startCall("urgent", 0))
			time.Sleep(time.Millisecond)
		}
		require.Empty(t, held.startCall("last", windowDuration))
		require.Equal(t, []string{"last"}, held.listArrivals(windowDuration-time.Millisecond))
	})
}

func TestRepliesWaitForTheWindowOnlyOnABusyConnection(t *testing.T) {
	runWithHeldCalls(t, func(t *testing.T, held *heldCalls) {
		for range 7 {
			held.startCall("", 0)
		}
		require.Equal(t, 1, held.sendReply(0))
		require.Equal(t, 1, held.sendReply(windowDuration))
		require.Equal(t, 3, held.sendReply(0))
		require.Equal(t, 3, held.sendReply(windowDuration))
		held.listArrivals(windowDuration)
		require.EqualValues(t, 4, held.replyCount.Load())
		require.Equal(t, 5, held.sendReply(windowDuration), "3 calls are in progress")
	})
}

func TestConcurrentCallsInWindowsOverTLSReturnTheirOwnReplies(t *testing.T) {
	secret := rpc.GenerateSecret()
	_, address := startServer(t, newTLSNetwork(t, secret), "127.0.0.1:0")
	peer := connectPeer(t, newTLSNetwork(t, secret), address)
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			for index := range 100 {
				request := &protocol.Header{Name: strconv.Itoa(caller), Value: strconv.Itoa(index)}
				window := time.Duration(caller%8) * 100 * time.Microsecond
				response, err := methodEcho.Call(t.Context(), peer.WithWriteWindow(window), request)
				assert.True(t, err == nil && request.EqualVT(response), "response %v, error %v", response, err)
			}
		})
	}
	callers.Wait()
}

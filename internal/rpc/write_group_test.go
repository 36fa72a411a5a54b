package rpc_test

import (
	"context"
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

// groupFixture records the names of the requests that have arrived, in their order.
type groupFixture struct {
	fabric *rpctest.Fabric
	peer   rpc.Peer
	mutex  sync.Mutex
	names  []string
}

func runWithOpenConnection(t *testing.T, test func(*testing.T, *groupFixture)) {
	runOnFabric(t, func(t *testing.T, fabric *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		f := &groupFixture{fabric: fabric, peer: peer}
		server.SetIdentity("server:1", func() uint64 { return 7 })
		methodControl.HandleInline(server,
			func(_ context.Context, request *protocol.Header, _ *buffer.Buffer, reply rpc.Reply[*protocol.Empty]) {
				f.mutex.Lock()
				f.names = append(f.names, request.Name)
				f.mutex.Unlock()
				reply.Send(&protocol.Empty{}, nil)
			})
		f.startCall(peer, "first")
		require.Equal(t, []string{"first"}, f.takeNames())
		test(t, f)
	})
}

func (f *groupFixture) startCall(peer rpc.Peer, name string) <-chan error {
	result := make(chan error, 1)
	methodControl.Start(peer, &protocol.Header{Name: name}, nil,
		func(_ *protocol.Empty, _ *buffer.Buffer, err error) { result <- err })
	return result
}

// startAndLeave is the whole life of a member of group.
func (f *groupFixture) startAndLeave(group *rpc.WriteGroup, name string) <-chan error {
	member := rpc.GroupMember{Group: group}
	defer member.Leave()
	return f.startCall(f.peer.WithGroupOf(&member), name)
}

func (f *groupFixture) takeNames() (names []string) {
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	names, f.names = f.names, nil
	return names
}

func TestGroupIsWrittenWhenItsLastMemberLeaves(t *testing.T) {
	for _, holdsRequests := range []bool{false, true} {
		runWithOpenConnection(t, func(t *testing.T, f *groupFixture) {
			group := &rpc.WriteGroup{HoldsRequests: holdsRequests}
			group.AddMembers(4)
			f.startAndLeave(group, "a")
			f.startAndLeave(group, "b")
			idle := rpc.GroupMember{Group: group}
			idle.Leave()
			idle.Leave()
			require.Empty(t, f.takeNames())

			result := f.startAndLeave(group, "c")
			require.Equal(t, []string{"a", "b", "c"}, f.takeNames())
			require.NoError(t, <-result)

			f.startCall(f.peer.WithGroupOf(&idle), "after leaving")
			require.Equal(t, []string{"after leaving"}, f.takeNames())
		})
	}
}

func TestOnlyAHeldRequestStaysOutOfOtherWrites(t *testing.T) {
	for holdsRequests, expected := range map[bool][]string{false: {"grouped", "other"}, true: {"other"}} {
		runWithOpenConnection(t, func(t *testing.T, f *groupFixture) {
			group := &rpc.WriteGroup{HoldsRequests: holdsRequests}
			group.AddMembers(2)
			f.startAndLeave(group, "grouped")
			f.startCall(f.peer, "other")
			require.Equal(t, expected, f.takeNames())
		})
	}
}

func TestHeldRequestKeepsTheExpectationOfItsPeer(t *testing.T) {
	runWithOpenConnection(t, func(t *testing.T, f *groupFixture) {
		group := &rpc.WriteGroup{HoldsRequests: true}
		group.AddMembers(2)
		member := rpc.GroupMember{Group: group}
		refused := f.startCall(f.peer.WithCluster(8).WithGroupOf(&member), "other cluster")
		member.Leave()
		require.NoError(t, <-f.startCall(f.peer.WithCluster(7), "own cluster"))
		require.Empty(t, refused)

		(&rpc.GroupMember{Group: group}).Leave()
		var refusal *rpc.WrongPeerError
		require.ErrorAs(t, <-refused, &refusal)
		require.Equal(t, []string{"own cluster"}, f.takeNames())
	})
}

func TestGroupWaitsAtMostItsDelayForAMissingMember(t *testing.T) {
	runWithOpenConnection(t, func(t *testing.T, f *groupFixture) {
		group := &rpc.WriteGroup{MaxDelay: time.Millisecond}
		group.AddMembers(3)
		for _, name := range []string{"early", "late"} {
			f.startAndLeave(group, name)
			time.Sleep(group.MaxDelay - time.Nanosecond)
			require.Empty(t, f.takeNames())
			time.Sleep(time.Nanosecond)
			require.Equal(t, []string{name}, f.takeNames())
		}
	})
}

func TestHeldRequestFailsWithItsConnection(t *testing.T) {
	runWithOpenConnection(t, func(t *testing.T, f *groupFixture) {
		group := &rpc.WriteGroup{HoldsRequests: true}
		group.AddMembers(2)
		result := f.startAndLeave(group, "held")
		f.fabric.Isolate("server")
		require.ErrorContains(t, <-result, "silent")
	})
}

package routing

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

var addresses = []string{"a:1", "b:1", "c:1"}

// fakeGroup is three coordinators that share one view. Each is on a host that is named after its address.
type fakeGroup struct {
	fabric *rpctest.Fabric
	hosts  map[string]*rpctest.Host
	router *Router
	view   atomic.Pointer[protocol.View]
	// failures holds the errors of the leader's next mutations.
	failures         chan error
	viewRequestCount atomic.Int64
	// isRelaying makes the followers answer on behalf of the leader.
	isRelaying atomic.Bool
	// cutOffAddress, if not nil, names a follower that answers polls but does not reach the leader.
	cutOffAddress atomic.Pointer[string]
}

func runWithGroup(t *testing.T, test func(*testing.T, *fakeGroup)) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{
			fabric: rpctest.NewFabric(), hosts: map[string]*rpctest.Host{}, failures: make(chan error, 10),
		}
		group.setLeader(1, "b:1", 0)
		for _, address := range addresses {
			group.startCoordinator(t, address)
		}
		rpcClient := rpc.NewClient(group.fabric.NewHost("client"))
		defer rpcClient.Close()
		group.router = New(rpcClient, addresses[:1])
		defer group.router.Close()
		group.requireServedBy(t, "b:1")
		test(t, group)
	})
}

func (g *fakeGroup) setLeader(term uint64, address string, logTime int64) {
	g.view.Store(&protocol.View{
		Term: term, LeaderAddress: address, CoordinatorAddresses: addresses, LogTime: logTime,
		ClusterVersion: protocol.SupportedClusterVersion,
	})
}

func (g *fakeGroup) startCoordinator(t *testing.T, address string) {
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	isCutOff := func() bool {
		cutOffAddress := g.cutOffAddress.Load()
		return cutOffAddress != nil && *cutOffAddress == address
	}
	protocol.MethodGetView.Handle(server, func(_ context.Context, request *protocol.ViewRequest) (*protocol.View, error) {
		g.viewRequestCount.Add(1)
		view := g.view.Load().CloneVT()
		view.IsRelayed = request.RequestsRelay && g.isRelaying.Load() && !isCutOff()
		return view, nil
	})
	protocol.MethodMutate.Handle(server, func(context.Context, *protocol.Mutation) (*protocol.Outcome, error) {
		if g.view.Load().LeaderAddress != address && !g.isRelaying.Load() {
			return nil, protocol.NewNotLeaderError()
		}
		if isCutOff() {
			return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "call was not sent")
		}
		if len(g.failures) > 0 {
			return nil, <-g.failures
		}
		return &protocol.Outcome{Message: address}, nil
	})
	protocol.MethodLookup.Handle(server,
		func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			return nil, protocol.Errorf(protocol.Code_KEY_NOT_FOUND, "answered by %s", address)
		})
	g.hosts[address] = g.fabric.NewHost(address)
	listener, err := g.hosts[address].Listen(address)
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
}

func (g *fakeGroup) mutate(ctx context.Context) (*protocol.Outcome, error) {
	return CallLeader(ctx, g.router, protocol.MethodMutate, &protocol.Mutation{})
}

func (g *fakeGroup) requireServedBy(t *testing.T, expectedAddress string) {
	t.Helper()
	outcome, err := g.mutate(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedAddress, outcome.Message)
}

func TestCallFollowsALeaderChange(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.setLeader(2, "", 0)
		time.AfterFunc(time.Second, func() { group.setLeader(3, "c:1", 0) })
		group.requireServedBy(t, "c:1")
	})
}

func TestLeaderThatALaggingMemberListOmitsIsFoundAgain(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.setLeader(2, "c:1", 0)
		group.router.ObserveView(&protocol.View{Term: 2, LeaderAddress: "c:1", CoordinatorAddresses: addresses[:2]})
		group.failures <- protocol.NewNotLeaderError()
		group.requireServedBy(t, "c:1")
	})
}

func TestCallLeavesAPausedLeaderOnceAnotherIsNamed(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		const electionTime = 300 * time.Millisecond
		group.fabric.Isolate("b:1")
		time.AfterFunc(electionTime, func() { group.setLeader(2, "c:1", 0) })
		startTime := time.Now()
		group.requireServedBy(t, "c:1")
		require.LessOrEqual(t, time.Since(startTime), electionTime+pollInterval)
	})
}

func TestAbandonedCallReportsWhetherItMayHaveExecuted(t *testing.T) {
	for expected, injectFault := range map[protocol.Code]func(*fakeGroup){
		protocol.Code_UNAVAILABLE:     func(group *fakeGroup) { group.setLeader(1, "", 0) },
		protocol.Code_OUTCOME_UNKNOWN: func(group *fakeGroup) { group.fabric.Block("b:1", "client") },
	} {
		runWithGroup(t, func(t *testing.T, group *fakeGroup) {
			injectFault(group)
			startTime := time.Now()
			_, err := group.mutate(t.Context())
			require.Equal(t, expected, protocol.GetCode(err))
			require.Equal(t, protocol.UnavailableTimeout, time.Since(startTime))
		})
	}
}

func TestPendingCallHasAnUnknownOutcomeWhateverEndsIt(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		// The polls of "a:1" are never sent, which says nothing about the call that "b:1" has executed.
		group.fabric.Block(rpctest.AnyHost, "client")
		group.hosts["a:1"].Crash()
		_, err := group.mutate(t.Context())
		require.Equal(t, protocol.Code_OUTCOME_UNKNOWN, protocol.GetCode(err))
	})
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.fabric.Block("b:1", "client")
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second,
			protocol.Errorf(protocol.Code_UNAVAILABLE, "another call failed"))
		defer cancel()
		_, err := group.mutate(ctx)
		require.Equal(t, protocol.Code_OUTCOME_UNKNOWN, protocol.GetCode(err))
	})
}

func TestOverloadIsReturnedOnlyIfNoAttemptMayHaveExecuted(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		overload := protocol.Errorf(protocol.Code_OVERLOADED, "queue is full")
		group.failures <- overload
		_, err := group.mutate(t.Context())
		require.Equal(t, protocol.Code_OVERLOADED, protocol.GetCode(err))

		group.failures <- protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "proposal timed out")
		group.failures <- overload
		group.requireServedBy(t, "b:1")
	})
}

func TestCloseEndsAWaitingCall(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.setLeader(1, "", 0)
		time.AfterFunc(time.Second, group.router.Close)
		_, err := group.mutate(t.Context())
		require.ErrorIs(t, err, ErrClosed)
	})
}

func TestIdleRouterSendsNothing(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		time.Sleep(time.Second)
		expected := group.viewRequestCount.Load()
		time.Sleep(time.Minute)
		require.Equal(t, expected, group.viewRequestCount.Load())
	})
}

func TestLogTimeIsNotExtrapolatedOverALeaderlessPeriod(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		time.Sleep(10 * time.Minute)
		group.setLeader(2, "a:1", 5000)
		logTime, err := group.router.GetLogTime(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 5000, logTime)
	})
}

func TestAffinityYieldsToAPausedCoordinator(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		for affinity, address := range addresses {
			_, err := callReader(t.Context(), group.router, protocol.MethodLookup, &protocol.LookupRequest{},
				uint64(affinity), true, nil)
			require.ErrorContains(t, err, "answered by "+address)
		}
		group.fabric.Isolate("c:1")
		_, err := callReader(t.Context(), group.router, protocol.MethodLookup, &protocol.LookupRequest{}, 2, true, nil)
		require.ErrorContains(t, err, "answered by a:1")
	})
}

func TestLookupIsHedgedEarlyWithoutSuspectingItsCoordinator(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		time.Sleep(time.Second)
		group.fabric.SetDelay("c:1", "client", 8*time.Millisecond)
		_, err := callReader(t.Context(), group.router, protocol.MethodLookup, &protocol.LookupRequest{}, 2, true, nil)
		require.ErrorContains(t, err, "answered by a:1")
		require.False(t, group.router.members.Load().healths[2].IsSuspected())
	})
}

func TestLeaderIsNewOnlyForAWhileAfterAnElection(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.failures <- protocol.NewNotLeaderError()
		group.requireServedBy(t, "b:1")
		require.False(t, group.router.HasNewLeader())

		group.setLeader(2, "c:1", 0)
		group.requireServedBy(t, "c:1")
		require.True(t, group.router.HasNewLeader())
		time.Sleep(protocol.FailoverBacklogDuration)
		require.False(t, group.router.HasNewLeader())
	})
}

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
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// roundFixture is a router, and the leader of term 3 in cluster 7, whose replies take 10 ms.
type roundFixture struct {
	router       *Router
	state        atomic.Pointer[consensuspb.MemberState]
	requestCount atomic.Int64
	server       *rpc.Server
}

func runWithLeader(t *testing.T, test func(*testing.T, *roundFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, fabric, server := &roundFixture{}, rpctest.NewFabric(), rpc.NewServer(slog.New(slog.DiscardHandler))
		f.server = server
		f.setCommitIndex(100)
		server.SetIdentity("a:1", func() uint64 { return 7 })
		protocol.MethodGetView.Handle(server, func(context.Context, *protocol.ViewRequest) (*protocol.View, error) {
			return &protocol.View{
				ClusterId: 7, Term: 3, LeaderAddress: "a:1", ClusterVersion: protocol.SupportedClusterVersion,
			}, nil
		})
		consensuspb.MethodGetMemberState.Handle(server,
			func(context.Context, *consensuspb.Empty) (*consensuspb.MemberState, error) {
				f.requestCount.Add(1)
				return f.state.Load(), nil
			})
		listener, err := fabric.NewHost("a:1").Listen("a:1")
		require.NoError(t, err)
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
		fabric.SetDelay("a:1", "client", 10*time.Millisecond)
		f.router = startRouter(t, fabric, "a:1")
		_, err = f.router.GetLogTime(t.Context())
		require.NoError(t, err)
		test(t, f)
	})
}

func (f *roundFixture) setCommitIndex(index uint64) {
	f.state.Store(&consensuspb.MemberState{MemberId: 1, Term: 3, CommitIndex: index, VoterIds: []uint64{1}})
}

func newUnconfirmedRow(clusterID protocol.ClusterID, term, index uint64) *protocol.LookupResponse {
	return &protocol.LookupResponse{ClusterId: clusterID, ValidTerm: term, ValidIndex: index}
}

func TestRoundConfirmsOnlyRowsThatReachItsCommitIndex(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *roundFixture) {
		round := f.router.JoinRound()
		require.True(t, round.Confirm(t.Context(), newUnconfirmedRow(7, 3, 100)))
		require.True(t, round.Confirm(t.Context(), newUnconfirmedRow(7, 3, 101)))
		require.False(t, round.Confirm(t.Context(), newUnconfirmedRow(7, 3, 99)))
		require.False(t, round.Confirm(t.Context(), newUnconfirmedRow(7, 2, 101)))
		require.False(t, round.Confirm(t.Context(), newUnconfirmedRow(8, 3, 101)))
	})
}

func TestRoundConfirmsNoRowOfAnotherHistory(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *roundFixture) {
		state := f.state.Load().CloneVT()
		state.Mark = &consensuspb.AppliedMark{Term: 3, TermId: 11, Index: 100}
		f.state.Store(state)
		round, row := f.router.JoinRound(), newUnconfirmedRow(7, 3, 101)
		// An earlier release sends term ID 0.
		for termID, isConfirmed := range map[uint64]bool{0: true, 11: true, 13: false} {
			row.ValidTermId = termID
			require.Equal(t, isConfirmed, round.Confirm(t.Context(), row), "term ID %d", termID)
		}
	})
}

func TestLookupsShareTheNextRoundButNeverOneInFlight(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *roundFixture) {
		first := f.router.JoinRound()
		time.Sleep(roundInterval / 2)
		f.setCommitIndex(101)
		second := f.router.JoinRound()
		require.Same(t, second, f.router.JoinRound())
		require.True(t, first.Confirm(t.Context(), newUnconfirmedRow(7, 3, 100)))
		require.False(t, second.Confirm(t.Context(), newUnconfirmedRow(7, 3, 100)))
		require.EqualValues(t, 2, f.requestCount.Load())
	})
}

func TestWaitForStartEndsWhenTheRoundSendsItsRequests(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *roundFixture) {
		startTime := time.Now()
		f.router.JoinRound().WaitForStart()
		require.Zero(t, time.Since(startTime), "no round was in flight")

		second := f.router.JoinRound()
		second.WaitForStart()
		require.Equal(t, roundInterval, time.Since(startTime))
		require.False(t, second.HasEnded())
		synctest.Wait()
		require.EqualValues(t, 2, f.requestCount.Load())
	})
}

func TestCoordinatorsConfirmLookupsWhileRoundsFail(t *testing.T) {
	for _, state := range []*consensuspb.MemberState{
		{MemberId: 1, Term: 3, CommitIndex: 100, VoterIds: []uint64{1, 2, 3}},
		{MemberId: 1, Term: 3, CommitIndex: 100, VoterIds: []uint64{1}, OverdueIndex: 105},
	} {
		runWithLeader(t, func(t *testing.T, f *roundFixture) {
			f.state.Store(state)
			require.False(t, f.router.JoinRound().Confirm(t.Context(), newUnconfirmedRow(7, 3, 100)))
			require.Nil(t, f.router.JoinRound())
			f.setCommitIndex(100)
			time.Sleep(failedRoundInterval)
			require.Nil(t, f.router.JoinRound())
			time.Sleep(failedRoundInterval)
			require.True(t, f.router.JoinRound().Confirm(t.Context(), newUnconfirmedRow(7, 3, 100)))
		})
	}
}

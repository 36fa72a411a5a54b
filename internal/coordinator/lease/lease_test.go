package lease

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

const (
	peerAddress   = "peer:1"
	testClusterID = 7
)

func newTestLease(client *rpc.Client, status consensus.Status, volumes ...*protocol.Volume) *Lease {
	var tracked []*liveness.Volume
	for _, volume := range volumes {
		tracked = append(tracked, &liveness.Volume{Volume: volume, Health: liveness.Health{IsLive: true}})
	}
	snapshot := liveness.NewSnapshot(tracked)
	status.ClusterID = testClusterID
	return New(Config{
		Client: client, GetStatus: func() consensus.Status { return status },
		GetVolumes:  func() *liveness.Snapshot { return snapshot },
		ListVolumes: func() []*protocol.Volume { return volumes },
	})
}

// runWithPeer runs a lease whose only volume and only other voter are one server with the methods of addMethods.
func runWithPeer(t *testing.T, addMethods func(*rpc.Server), test func(*testing.T, *Lease)) {
	synctest.Test(t, func(t *testing.T) {
		fabric, server := rpctest.NewFabric(), rpc.NewServer(slog.New(slog.DiscardHandler))
		server.SetIdentity(peerAddress, func() uint64 { return testClusterID })
		addMethods(server)
		listener, err := fabric.NewHost("peer").Listen(peerAddress)
		require.NoError(t, err)
		client := rpc.NewClient(fabric.NewHost("coordinator"))
		lease := newTestLease(client, consensus.Status{Members: []consensus.Member{{Address: peerAddress}}},
			&protocol.Volume{VolumeId: 1, Address: peerAddress})
		var tasks sync.WaitGroup
		tasks.Go(func() { server.Serve(t.Context(), listener) })
		tasks.Go(func() { lease.Run(t.Context()) })
		t.Cleanup(func() {
			client.Close()
			tasks.Wait()
		})
		test(t, lease)
	})
}

func checkNow(lease *Lease) error {
	return lease.CheckRequest(time.Now(), protocol.Code_UNAVAILABLE)
}

func TestLeaseCountsFromTheStartOfTheCall(t *testing.T) {
	const replyDelay = 8 * time.Second
	runWithPeer(t, func(server *rpc.Server) {
		fenceTime := time.Now().Add(time.Second)
		protocol.MethodGrantLease.Handle(server, func(context.Context, *protocol.LeaseRequest) (*protocol.Empty, error) {
			if time.Now().After(fenceTime) {
				return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "fenced")
			}
			time.Sleep(replyDelay)
			return &protocol.Empty{}, nil
		})
	}, func(t *testing.T, lease *Lease) {
		require.Error(t, checkNow(lease))
		time.Sleep(protocol.VolumeLeaseDuration - time.Second)
		require.NoError(t, checkNow(lease))
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, checkNow(lease), "all 1 volumes are unreachable or fenced")
	})
}

func TestVolumeOfThePreviousReleaseGrantsTheLeaseByItsPoll(t *testing.T) {
	runWithPeer(t, func(server *rpc.Server) {
		protocol.MethodPollVotes.Handle(server,
			func(context.Context, *protocol.PollVotesRequest) (*protocol.PollVotesResponse, error) {
				return &protocol.PollVotesResponse{}, nil
			})
	}, func(t *testing.T, lease *Lease) {
		time.Sleep(2 * protocol.VolumeLeaseDuration)
		require.NoError(t, checkNow(lease))
	})
}

func TestVolumeOfThePreviousReleaseGrantsTheLeaseOnlyByItsOwnUnfencedRegister(t *testing.T) {
	for name, test := range map[string]struct {
		register  *consensuspb.WitnessRegister
		isGranted bool
	}{
		"own":          {&consensuspb.WitnessRegister{ClusterId: testClusterID, VolumeId: 1}, true},
		"fenced":       {&consensuspb.WitnessRegister{ClusterId: testClusterID + 1, VolumeId: 1}, false},
		"empty":        {&consensuspb.WitnessRegister{VolumeId: 1}, false},
		"unregistered": {&consensuspb.WitnessRegister{ClusterId: testClusterID}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPeer(t, func(server *rpc.Server) {
				consensuspb.MethodUpdateWitness.Handle(server,
					func(context.Context, *consensuspb.WitnessRegister) (*consensuspb.WitnessRegister, error) {
						return test.register, nil
					})
			}, func(t *testing.T, lease *Lease) {
				time.Sleep(protocol.VolumeLeaseDuration)
				require.Equal(t, test.isGranted, checkNow(lease) == nil)
			})
		})
	}
}

func TestSharedLeaseEndsWithTheOriginal(t *testing.T) {
	runWithPeer(t, func(server *rpc.Server) {
		original := New(Config{})
		original.extendUntil(time.Now().Add(10 * time.Second))
		protocol.MethodGetLease.Handle(server, original.ServeReport)
	}, func(t *testing.T, lease *Lease) {
		time.Sleep(9 * time.Second)
		require.NoError(t, checkNow(lease))
		time.Sleep(time.Second)
		require.Error(t, checkNow(lease))
	})
}

func TestLeaseEndsByEitherClock(t *testing.T) {
	now := time.Now()
	later := now.Add(time.Second)
	require.Zero(t, (&expiry{monotonicTime: later, unixNanos: now.UnixNano()}).getRemaining(now), "suspended machine")
	require.Zero(t, (&expiry{monotonicTime: now, unixNanos: later.UnixNano()}).getRemaining(now), "clock was set back")
	require.Equal(t, time.Second, (&expiry{monotonicTime: later, unixNanos: later.UnixNano()}).getRemaining(now))
}

func TestOnlyClusterThatNoVolumeHasJoinedNeedsNoLease(t *testing.T) {
	var status consensus.Status
	require.NoError(t, checkNow(newTestLease(nil, status)))
	require.NoError(t, checkNow(newTestLease(nil, status, &protocol.Volume{VolumeId: 1, AwaitsMove: true})))
	require.Error(t, checkNow(newTestLease(nil, status, &protocol.Volume{VolumeId: 1})))
	status.Witnesses = []consensus.Witness{{VolumeID: 1}}
	require.Error(t, checkNow(newTestLease(nil, status)))
}

func BenchmarkCheckRequest(b *testing.B) {
	lease, now := New(Config{}), time.Now()
	lease.extendUntil(now.Add(time.Hour))
	for b.Loop() {
		if err := lease.CheckRequest(now, protocol.Code_UNAVAILABLE); err != nil {
			b.Fatal(err)
		}
	}
}

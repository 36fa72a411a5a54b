package routing

import (
	"context"
	"fmt"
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

// soleCoordinator leads whichever cluster was last passed to setCluster.
type soleCoordinator struct {
	address string
	view    atomic.Pointer[protocol.View]
}

// setCluster gives the cluster volumeCount volumes, of which the first liveCount are live.
func (c *soleCoordinator) setCluster(id protocol.ClusterID, term uint64, volumeCount, liveCount int) {
	view := &protocol.View{
		ClusterId: id, Term: term, LeaderAddress: c.address, CoordinatorAddresses: []string{c.address},
		VolumesVersion: uint64(1 + 100*volumeCount + liveCount), ClusterVersion: protocol.SupportedClusterVersion,
	}
	for index := range volumeCount {
		view.Volumes = append(view.Volumes, &protocol.VolumeRoute{
			VolumeId: protocol.VolumeID(index + 1), Address: fmt.Sprint("volume:", index), IsLive: index < liveCount,
		})
	}
	c.view.Store(view)
}

func startSoleCoordinator(t *testing.T, fabric *rpctest.Fabric, address string) *soleCoordinator {
	c, server := &soleCoordinator{address: address}, rpc.NewServer(slog.New(slog.DiscardHandler))
	server.SetIdentity(address, func() uint64 { return uint64(c.view.Load().ClusterId) })
	protocol.MethodGetView.Handle(server,
		func(_ context.Context, request *protocol.ViewRequest) (*protocol.View, error) {
			view := c.view.Load().CloneVT()
			if view.VolumesVersion == request.VolumesVersion {
				view.Volumes = nil
			}
			return view, nil
		})
	protocol.MethodLookup.Handle(server,
		func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			return nil, protocol.Errorf(protocol.Code_KEY_NOT_FOUND, "answered by cluster %d", c.view.Load().ClusterId)
		})
	listener, err := fabric.NewHost(address).Listen(address)
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return c
}

func startRouter(t *testing.T, fabric *rpctest.Fabric, addresses ...string) *Router {
	rpcClient := rpc.NewClient(fabric.NewHost("client"))
	t.Cleanup(rpcClient.Close)
	router := New(rpcClient, addresses)
	t.Cleanup(router.Close)
	return router
}

// requireCluster requires that both kinds of call reach the cluster expected, or that they fail if that is 0.
func requireCluster(t *testing.T, router *Router, expected protocol.ClusterID) {
	t.Helper()
	_, anyErr := CallAny(t.Context(), router, protocol.MethodLookup, &protocol.LookupRequest{})
	_, leaderErr := CallLeader(t.Context(), router, protocol.MethodLookup, &protocol.LookupRequest{})
	for _, err := range []error{anyErr, leaderErr} {
		if expected == 0 {
			require.NotContains(t, err.Error(), "answered by")
			require.ErrorContains(t, err, "cluster")
		} else {
			require.ErrorContains(t, err, fmt.Sprint("answered by cluster ", expected))
		}
	}
}

func TestRouterChangesItsClusterOnlyWithMostOfItsVolumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		member, router := startSoleCoordinator(t, fabric, "a:1"), startRouter(t, fabric, "a:1")
		member.setCluster(1, 50, 4, 4)
		requireCluster(t, router, 1)
		for _, counts := range [][2]int{{0, 0}, {4, 0}, {4, 2}} {
			member.setCluster(2, 99, counts[0], counts[1])
			requireCluster(t, router, 0)
		}
		// A second restore from one backup can have a lower term than the first.
		for id, liveCount := range []int{3, 4, 4} {
			member.setCluster(protocol.ClusterID(3+id), uint64(40-id), 4, liveCount)
			requireCluster(t, router, protocol.ClusterID(3+id))
			require.EqualValues(t, 3+id, router.GetVolumes().ClusterID)
		}
	})
}

func TestNewRouterPrefersTheClusterThatHasVolumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startSoleCoordinator(t, fabric, "empty:1").setCluster(2, 99, 0, 0)
		startSoleCoordinator(t, fabric, "a:1").setCluster(1, 1, 3, 3)
		fabric.SetDelay("a:1", "client", 200*time.Millisecond)
		requireCluster(t, startRouter(t, fabric, "empty:1", "a:1"), 1)
		requireCluster(t, startRouter(t, fabric, "empty:1", "absent:1"), 2)
	})
}

func TestNewRouterRefusesToChooseBetweenClustersWithVolumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		own, foreign := startSoleCoordinator(t, fabric, "a:1"), startSoleCoordinator(t, fabric, "foreign:1")
		own.setCluster(1, 1, 3, 3)
		foreign.setCluster(2, 99, 3, 3)
		for _, route := range foreign.view.Load().Volumes {
			route.Address = "foreign-" + route.Address
		}
		fabric.SetDelay("a:1", "client", 200*time.Millisecond)
		requireCluster(t, startRouter(t, fabric, "foreign:1", "a:1"), 0)

		electing := own.view.Load().CloneVT()
		electing.LeaderAddress = ""
		own.view.Store(electing)
		requireCluster(t, startRouter(t, fabric, "foreign:1", "a:1"), 0)
	})
}

func TestNewRouterPrefersTheClusterToWhichTheVolumesHaveMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startSoleCoordinator(t, fabric, "replaced:1").setCluster(1, 1, 4, 1)
		startSoleCoordinator(t, fabric, "restored:1").setCluster(2, 2, 4, 3)
		fabric.SetDelay("restored:1", "client", 200*time.Millisecond)
		requireCluster(t, startRouter(t, fabric, "replaced:1", "restored:1"), 2)
	})
}

func TestNewRouterWaitsBrieflyAndOnlyForAnAddressThatIsNoMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		member := startSoleCoordinator(t, fabric, "a:1")
		member.setCluster(1, 1, 3, 3)
		startSoleCoordinator(t, fabric, "silent:1").setCluster(1, 1, 3, 3)
		fabric.SetDelay("silent:1", "client", time.Minute)
		fabric.Redirect("alias:1", "a:1")
		requireCluster(t, startRouter(t, fabric, "silent:1", "a:1", "alias:1"), 1)

		view := member.view.Load().CloneVT()
		view.CoordinatorAddresses = append(view.CoordinatorAddresses, "silent:1")
		member.view.Store(view)
		startTime := time.Now()
		_, err := startRouter(t, fabric, "silent:1", "a:1").GetLogTime(t.Context())
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))
	})
}

func TestNewRouterTakesNoForeignClusterWhileItsOwnIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startSoleCoordinator(t, fabric, "foreign:1").setCluster(2, 99, 3, 3)
		startSoleCoordinator(t, fabric, "a:1").setCluster(1, 1, 3, 3)
		fabric.SetDelay("a:1", "client", time.Hour)
		requireCluster(t, startRouter(t, fabric, "foreign:1", "a:1"), 0)
		requireCluster(t, startRouter(t, fabric, "foreign:1", "down:1", "down:2"), 0)
	})
}

func TestNewRouterAcceptsAClusterThatHasReplacedMostConfiguredAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		member := startSoleCoordinator(t, fabric, "a:1")
		member.setCluster(1, 1, 3, 3)
		member.view.Load().InitialCoordinatorAddresses = []string{"a:1", "removed:1", "removed:2"}
		requireCluster(t, startRouter(t, fabric, "a:1", "removed:1", "removed:2"), 1)
	})
}

func TestBoundRouterNeverChangesItsCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		member, router := startSoleCoordinator(t, fabric, "a:1"), startRouter(t, fabric, "a:1")
		router.BindCluster(1)
		member.setCluster(2, 99, 3, 3)
		requireCluster(t, router, 0)
		member.setCluster(1, 1, 3, 3)
		requireCluster(t, router, 1)
	})
}

func TestConfiguredAddressMayBeAnAlias(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startSoleCoordinator(t, fabric, "a:1").setCluster(1, 1, 3, 3)
		fabric.Redirect("alias:1", "a:1")
		requireCluster(t, startRouter(t, fabric, "alias:1"), 1)
	})
}

package regressions

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestGetTakesOneRoundTripBeforeItsVolumeRead(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 5}, func(t *testing.T, f *fixture) {
		const delay = 2 * time.Millisecond
		keys := f.putKeys("photo/", 20, 1000)
		// Every message of a coordinator is delayed, so its own round would cost two more delays.
		for _, node := range f.cluster.Coordinators {
			f.cluster.Fabric.SetDelay(node.Name, rpctest.AnyHost, delay)
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		for _, key := range keys {
			_, err := f.readKey(key)
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startTime)/time.Duration(len(keys)), 2*delay)
	})
}

// The leader of 5 then serves a third of the lookups.
func TestGetTakesOneRoundTripWhileTwoFollowersAreDown(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 5}, func(t *testing.T, f *fixture) {
		const delay = 2 * time.Millisecond
		keys := f.putKeys("photo/", 50, 1000)
		f.waitUntilHealthy()
		_, followers := f.splitCoordinators()
		killNodes(followers[:2])
		for _, node := range f.cluster.Coordinators {
			f.cluster.Fabric.SetDelay(node.Name, rpctest.AnyHost, delay)
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range 4 {
			writers.Go(func() {
				for time.Sleep(time.Duration(index) * delay); ctx.Err() == nil; {
					assert.NoError(t, f.tryPut(fmt.Sprint("new/", index)))
				}
			})
		}
		time.Sleep(time.Second)
		slowCount := 0
		for _, key := range keys {
			time.Sleep(delay) // The previous round ends.
			startTime := time.Now()
			_, err := f.readKey(key)
			require.NoError(t, err)
			if time.Since(startTime) > 2*delay {
				slowCount++
			}
		}
		require.LessOrEqual(t, slowCount, 2)
	})
}

func TestRowOfACutOffFollowerIsNotReturned(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 20, 1000)
		f.waitUntilHealthy()
		time.Sleep(time.Second)
		leader, followers := f.splitCoordinators()
		f.cluster.Fabric.Block(leader.Name, followers[0].Name)
		for _, key := range keys {
			require.NoError(t, f.store.Delete(t.Context(), bucket, key, nil))
			_, err := f.readKey(key)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		stale, err := protocol.MethodLookup.Call(t.Context(), f.admin.RPC.GetPeer(followers[0].Address),
			&protocol.LookupRequest{Bucket: bucket, Key: keys[0], AcceptsUnconfirmed: true,
				SupportedVersion: protocol.SupportedClusterVersion})
		require.NoError(t, err, "the follower must have offered its old rows throughout")
		require.NotZero(t, stale.ValidIndex)
	})
}

// A client that has seen no later commit index can tell an old row only by the round of the get itself.
func TestRoundRejectsTheRowOfACutOffFollower(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		keys, readers := f.putKeys("photo/", 20, 1000), map[string]*client.Client{}
		f.waitUntilHealthy()
		time.Sleep(time.Second)
		for _, key := range keys {
			readers[key] = f.connectClient("reader", 0)
			_, err := readers[key].IsEncrypting(t.Context()) // The client learns that it may run rounds.
			require.NoError(t, err)
		}
		leader, followers := f.splitCoordinators()
		f.cluster.Fabric.Block(leader.Name, followers[0].Name)
		for _, key := range keys {
			require.NoError(t, f.store.Delete(t.Context(), bucket, key, nil))
			_, err := readers[key].Head(t.Context(), bucket, key)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	})
}

func TestGetsAvoidAFollowerWhoseLogLags(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 5}, func(t *testing.T, f *fixture) {
		const delay, getCount = 2 * time.Millisecond, 400
		keys := f.putKeys("photo/", 100, 1000)
		f.waitUntilHealthy()
		leader, followers := f.splitCoordinators()
		for _, node := range f.cluster.Coordinators {
			f.cluster.Fabric.SetDelay(node.Name, "client", delay)
		}
		f.cluster.Fabric.SetDelay(leader.Name, followers[0].Name, 100*time.Millisecond)
		repeatedCount := 0
		for index := range getCount {
			if index%10 == 0 {
				require.NoError(t, f.tryPut("new"))
			}
			startTime := time.Now()
			_, err := f.readKey(keys[index%len(keys)])
			require.NoError(t, err)
			if time.Since(startTime) > 3*delay-delay/4 {
				repeatedCount++
			}
			time.Sleep(delay)
		}
		require.Less(t, repeatedCount, getCount/20, "gets that took 3 round trips")
	})
}

// newSpareCoordinatorConfig has 3 members, and 5 coordinators that wait to be added.
func newSpareCoordinatorConfig() clustertest.Config {
	return clustertest.Config{
		CoordinatorCount:     8,
		ConfigureCoordinator: func(config *coordinator.Config) { config.Peers = config.Peers[:3] },
	}
}

func TestNonVotingCoordinatorsServeLookupsAndCountInNoMajority(t *testing.T) {
	runWithCluster(t, newSpareCoordinatorConfig(), func(t *testing.T, f *fixture) {
		keys, voters, added := f.putKeys("photo/", 20, 1000), f.cluster.Coordinators[:3], f.cluster.Coordinators[3:]
		for _, node := range added {
			require.NoError(t, f.admin.AddNonVotingCoordinator(t.Context(), node.Address, func(string) {}))
		}
		require.NoError(t, added[0].Stop())
		added[0].FS = disktest.New()
		added[0].Start()
		time.Sleep(10 * time.Second)
		f.waitUntilHealthy()
		report := f.getReport()
		require.Len(t, report.Coordinators, 8)
		for _, member := range report.Coordinators[3:] {
			require.Equal(t, health.StateNonVoting, member.State)
			require.False(t, member.IsVoter)
		}
		require.Zero(t, f.countUnreadableKeys(keys))

		peer, clusterID := f.admin.RPC.GetPeer(added[0].Address), f.admin.Router.GetVolumes().ClusterID
		lookup := &protocol.LookupRequest{Bucket: bucket, Key: keys[0], SupportedVersion: protocol.SupportedClusterVersion}
		_, err := protocol.MethodLookup.Call(t.Context(), peer, lookup)
		require.NoError(t, err)
		_, err = protocol.MethodResolve.Call(t.Context(), peer, &protocol.ResolveRequest{ClusterId: clusterID})
		require.ErrorContains(t, err, "non-voting")
		_, err = consensuspb.MethodOpenCheckpoint.Call(t.Context(), peer,
			&consensuspb.OpenCheckpointRequest{ClusterId: clusterID})
		require.ErrorContains(t, err, "non-voting")
		require.ErrorContains(t, f.addCoordinator(added[0].Address), "is a non-voting member")
		require.ErrorContains(t, f.admin.AddNonVotingCoordinator(t.Context(), voters[0].Address, func(string) {}),
			"is a voting member")
		require.ErrorContains(t, f.admin.TransferLeadership(t.Context(), added[0].Address), "not a voting")
		require.NoError(t, f.admin.RemoveCoordinator(t.Context(), added[4].Address))
		require.Len(t, f.getReport().Coordinators, 7)

		for _, node := range added[:4] {
			require.NoError(t, node.Stop())
		}
		require.Zero(t, f.countUnreadableKeys(append(f.putKeys("later/", 5, 1000), keys...)))
		for _, node := range added[:4] {
			node.Start()
		}
		f.waitUntilHealthy()

		leader, _ := f.splitCoordinators()
		for _, node := range slices.DeleteFunc(slices.Clone(voters), func(n *clustertest.Node) bool { return n == leader }) {
			f.cluster.Fabric.Isolate(node.Name)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = f.store.Head(ctx, bucket, keys[0])
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestNonVotingCoordinatorNeedsVersion1(t *testing.T) {
	config := newSpareCoordinatorConfig()
	config.CoordinatorCount, config.InitialVersion = 4, new(protocol.ClusterVersion0)
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		err := f.admin.AddNonVotingCoordinator(t.Context(), f.cluster.Coordinators[3].Address, func(string) {})
		require.ErrorContains(t, err, "needs cluster version 1")
	})
}

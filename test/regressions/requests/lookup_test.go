package requests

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
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestGetTakesOneRoundTripBeforeItsVolumeRead(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{CoordinatorCount: 5}, func(t *testing.T, f *harness.Fixture) {
		const delay = 2 * time.Millisecond
		keys := f.PutKeys("photo/", 20, 1000)
		// Every message of a coordinator is delayed, so its own round would cost two more delays.
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.SetDelay(node.Name, rpctest.AnyHost, delay)
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		for _, key := range keys {
			_, err := f.ReadKey(key)
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startTime)/time.Duration(len(keys)), 2*delay)
	})
}

// The leader of 5 then serves a third of the lookups.
func TestGetTakesOneRoundTripWhileTwoFollowersAreDown(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{CoordinatorCount: 5}, func(t *testing.T, f *harness.Fixture) {
		const delay = 2 * time.Millisecond
		keys := f.PutKeys("photo/", 50, 1000)
		f.WaitUntilHealthy()
		_, followers := f.SplitCoordinators()
		harness.KillNodes(followers[:2])
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.SetDelay(node.Name, rpctest.AnyHost, delay)
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range 4 {
			writers.Go(func() {
				for time.Sleep(time.Duration(index) * delay); ctx.Err() == nil; {
					assert.NoError(t, f.TryPut(fmt.Sprint("new/", index)))
				}
			})
		}
		time.Sleep(time.Second)
		slowCount := 0
		for _, key := range keys {
			time.Sleep(delay) // The previous round ends.
			startTime := time.Now()
			_, err := f.ReadKey(key)
			require.NoError(t, err)
			if time.Since(startTime) > 2*delay {
				slowCount++
			}
		}
		require.LessOrEqual(t, slowCount, 2)
	})
}

func TestRowOfACutOffFollowerIsNotReturned(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 20, 1000)
		f.WaitUntilHealthy()
		time.Sleep(time.Second)
		leader, followers := f.SplitCoordinators()
		f.Cluster.Fabric.Block(leader.Name, followers[0].Name)
		for _, key := range keys {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
			_, err := f.ReadKey(key)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		stale, err := protocol.MethodLookup.Call(t.Context(), f.Admin.RPC.GetPeer(followers[0].Address),
			&protocol.LookupRequest{Bucket: harness.Bucket, Key: keys[0], AcceptsUnconfirmed: true,
				SupportedVersion: protocol.SupportedClusterVersion})
		require.NoError(t, err, "the follower must have offered its old rows throughout")
		require.NotZero(t, stale.ValidIndex)
	})
}

// A client that has seen no later commit index can tell an old row only by the round of the get itself.
func TestRoundRejectsTheRowOfACutOffFollower(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys, readers := f.PutKeys("photo/", 20, 1000), map[string]*client.Client{}
		f.WaitUntilHealthy()
		time.Sleep(time.Second)
		for _, key := range keys {
			readers[key] = f.ConnectClient("reader", 0)
			_, err := readers[key].IsEncrypting(t.Context()) // The client learns that it may run rounds.
			require.NoError(t, err)
		}
		leader, followers := f.SplitCoordinators()
		f.Cluster.Fabric.Block(leader.Name, followers[0].Name)
		for _, key := range keys {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
			_, err := readers[key].Head(t.Context(), harness.Bucket, key)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	})
}

func TestGetsAvoidAFollowerWhoseLogLags(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{CoordinatorCount: 5}, func(t *testing.T, f *harness.Fixture) {
		const delay, getCount = 2 * time.Millisecond, 400
		keys := f.PutKeys("photo/", 100, 1000)
		f.WaitUntilHealthy()
		leader, followers := f.SplitCoordinators()
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.SetDelay(node.Name, "client", delay)
		}
		f.Cluster.Fabric.SetDelay(leader.Name, followers[0].Name, 100*time.Millisecond)
		repeatedCount := 0
		for index := range getCount {
			if index%10 == 0 {
				require.NoError(t, f.TryPut("new"))
			}
			startTime := time.Now()
			_, err := f.ReadKey(keys[index%len(keys)])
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
	harness.RunWithCluster(t, newSpareCoordinatorConfig(), func(t *testing.T, f *harness.Fixture) {
		keys, voters, added := f.PutKeys("photo/", 20, 1000), f.Cluster.Coordinators[:3], f.Cluster.Coordinators[3:]
		for _, node := range added {
			require.NoError(t, f.Admin.AddNonVotingCoordinator(t.Context(), node.Address, func(string) {}))
		}
		require.NoError(t, added[0].Stop())
		added[0].FS = disktest.New()
		added[0].Start()
		time.Sleep(10 * time.Second)
		f.WaitUntilHealthy()
		report := f.GetReport()
		require.Len(t, report.Coordinators, 8)
		for _, member := range report.Coordinators[3:] {
			require.Equal(t, health.StateNonVoting, member.State)
			require.False(t, member.IsVoter)
		}
		require.Zero(t, f.CountUnreadableKeys(keys))

		peer, clusterID := f.Admin.RPC.GetPeer(added[0].Address), f.Admin.Router.GetVolumes().ClusterID
		lookup := &protocol.LookupRequest{Bucket: harness.Bucket, Key: keys[0],
			SupportedVersion: protocol.SupportedClusterVersion}
		_, err := protocol.MethodLookup.Call(t.Context(), peer, lookup)
		require.NoError(t, err)
		_, err = protocol.MethodResolve.Call(t.Context(), peer, &protocol.ResolveRequest{ClusterId: clusterID})
		require.ErrorContains(t, err, "non-voting")
		_, err = consensuspb.MethodOpenCheckpoint.Call(t.Context(), peer,
			&consensuspb.OpenCheckpointRequest{ClusterId: clusterID})
		require.ErrorContains(t, err, "non-voting")
		require.ErrorContains(t, f.AddCoordinator(added[0].Address), "is a non-voting member")
		require.ErrorContains(t, f.Admin.AddNonVotingCoordinator(t.Context(), voters[0].Address, func(string) {}),
			"is a voting member")
		require.ErrorContains(t, f.Admin.TransferLeadership(t.Context(), added[0].Address), "not a voting")
		require.NoError(t, f.Admin.RemoveCoordinator(t.Context(), added[4].Address))
		require.Len(t, f.GetReport().Coordinators, 7)

		for _, node := range added[:4] {
			require.NoError(t, node.Stop())
		}
		require.Zero(t, f.CountUnreadableKeys(append(f.PutKeys("later/", 5, 1000), keys...)))
		for _, node := range added[:4] {
			node.Start()
		}
		f.WaitUntilHealthy()

		leader, _ := f.SplitCoordinators()
		for _, node := range slices.DeleteFunc(slices.Clone(voters), func(n *clustertest.Node) bool { return n == leader }) {
			f.Cluster.Fabric.Isolate(node.Name)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = f.Store.Head(ctx, harness.Bucket, keys[0])
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestNonVotingCoordinatorNeedsVersion1(t *testing.T) {
	config := newSpareCoordinatorConfig()
	config.CoordinatorCount, config.InitialVersion = 4, new(protocol.ClusterVersion0)
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		err := f.Admin.AddNonVotingCoordinator(t.Context(), f.Cluster.Coordinators[3].Address, func(string) {})
		require.ErrorContains(t, err, "needs cluster version 1")
	})
}

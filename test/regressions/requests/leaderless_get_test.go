package requests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// isolateCoordinators blocks all traffic between coordinators, so that they elect no leader.
func isolateCoordinators(f *harness.Fixture) {
	for _, source := range f.Cluster.Coordinators {
		for _, destination := range f.Cluster.Coordinators {
			if source != destination {
				f.Cluster.Fabric.Block(source.Name, destination.Name)
			}
		}
	}
}

func TestGetsContinueWithoutALeaderUntilAnEntryMayBeOverdue(t *testing.T) {
	for _, coordinatorCount := range []int{3, 5} {
		t.Run(fmt.Sprint(coordinatorCount), func(t *testing.T) {
			config := clustertest.Config{CoordinatorCount: coordinatorCount}
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				keys := f.PutKeys("photo/", 20, 1000)
				f.WaitUntilHealthy()
				time.Sleep(10 * time.Second)
				leader, _ := f.SplitCoordinators()
				require.Zero(t, f.CountUnreadableKeys(keys))
				startTime := time.Now()
				f.Cluster.Fabric.Isolate(leader.Name)
				isolateCoordinators(f)
				for time.Since(startTime) < protocol.OverdueEntryTimeout-time.Second {
					require.Zero(t, f.CountUnreadableKeys(keys))
					_, err := f.ReadKey("absent")
					require.ErrorIs(t, err, client.ErrNotFound)
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(protocol.OverdueEntryTimeout - time.Since(startTime))
				_, err := f.ReadKey(keys[0])
				require.ErrorIs(t, err, client.ErrUnavailable)
			})
		})
	}
}

func TestGetWithoutTheLeaderReflectsTheLongestLog(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys, readers := f.PutKeys("photo/", 20, 1000), map[string]*client.Client{}
		f.WaitUntilHealthy()
		time.Sleep(10 * time.Second)
		for _, key := range keys {
			readers[key] = f.ConnectClient("reader", 0)
			for range 2 { // The first get shows the client that it may run rounds.
				_, err := readers[key].Head(t.Context(), harness.Bucket, key)
				require.NoError(t, err)
			}
		}
		leader, followers := f.SplitCoordinators()
		f.Cluster.Fabric.Block(leader.Name, followers[0].Name)
		for _, key := range keys {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		}
		time.Sleep(2 * protocol.RaftHeartbeatInterval) // The other follower learns the commit index.
		leader.Kill()
		isolateCoordinators(f)
		for _, key := range keys {
			_, err := readers[key].Head(t.Context(), harness.Bucket, key)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	})
}

// The leader cannot commit a delete. The client has seen its age, but not its key.
// It must stop when the delete becomes overdue, not a full timeout after the leader's last reply (R5).
func TestGetWithoutTheLeaderDeniesNoOverdueEntry(t *testing.T) {
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		keys := f.PutKeys("photo/", 2, 1000)
		leader, followers := f.SplitCoordinators()
		witnesses := f.ListWitnessMajority()
		harness.KillNodes(witnesses)
		f.Cluster.Fabric.Block(leader.Name, followers[0].Name)
		done := make(chan error)
		go func() { done <- f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil) }()
		time.Sleep(protocol.OverdueEntryTimeout - time.Second)
		_, err := f.Store.Head(t.Context(), harness.Bucket, keys[1])
		require.NoError(t, err)

		f.Cluster.Fabric.Isolate(leader.Name)
		isolateCoordinators(f)
		harness.StartNodes(witnesses) // A round without the leader reads them.
		time.Sleep(time.Second / 2)
		_, err = f.Store.Head(t.Context(), harness.Bucket, keys[1])
		require.NoError(t, err)
		time.Sleep(time.Second/2 + protocol.RaftHeartbeatInterval)
		_, err = f.Store.Head(t.Context(), harness.Bucket, keys[1])
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Error(t, <-done)
	})
}

// Only the witnesses show whether a follower has lost an entry in a revert of its memory (R8).
func TestGetWithoutTheLeaderIsRefusedWithoutAWitnessQuorum(t *testing.T) {
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		key := f.PutKeys("photo/", 1, 1000)[0]
		leader, _ := f.SplitCoordinators()
		harness.KillNodes(f.ListWitnessMajority())
		for range 2 { // The first get shows the client that it may run rounds.
			_, err := f.Store.Head(t.Context(), harness.Bucket, key)
			require.NoError(t, err)
		}

		f.Cluster.Fabric.Isolate(leader.Name)
		isolateCoordinators(f)
		_, err := f.Store.Head(t.Context(), harness.Bucket, key)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

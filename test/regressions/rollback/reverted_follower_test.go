package rollback

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// deleteKeyAndRevertFollower returns a key whose acknowledged delete only the leader holds. It sends a follower's
// acknowledgment of entries that it lacks, as if it had then been reverted with its memory.
func deleteKeyAndRevertFollower(t *testing.T, f *harness.Fixture) (key string, leader *clustertest.Node) {
	key = f.PutKeys("photo/", 1, 100)[0]
	time.Sleep(10 * time.Second)
	leader, followers := f.SplitCoordinators()
	require.Zero(t, f.CountUnreadableKeys([]string{key}))
	for _, follower := range followers {
		f.Cluster.Fabric.Block(leader.Name, follower.Name)
	}
	done := make(chan error)
	go func() { done <- f.Store.Delete(t.Context(), harness.Bucket, key, nil) }()
	time.Sleep(20 * time.Millisecond)
	report := f.GetRaftReport(leader)
	f.SendRaftMessage(report.Cluster.ClusterId, followers[0].Address, leader.Address,
		&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: &report.Term, Index: &report.Last.Index})
	require.NoError(t, <-done)
	return key, leader
}

func headKey(t *testing.T, f *harness.Fixture, key string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := f.Store.Head(ctx, harness.Bucket, key)
	return err
}

func TestGetWithoutTheLeaderFindsNoDeletedKeyAfterOneFollowerWasReverted(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		key, leader := deleteKeyAndRevertFollower(t, f)
		f.Cluster.Fabric.Isolate(leader.Name)
		require.Error(t, headKey(t, f, key, 200*time.Millisecond), "a get has found a key whose delete was acknowledged")
	})
}

func TestFollowersElectNoLeaderThatLacksWhatOneHasLostInARevert(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		key, leader := deleteKeyAndRevertFollower(t, f)
		_, followers := f.SplitCoordinators()
		f.Cluster.Fabric.Isolate(leader.Name)
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			for _, follower := range followers {
				require.False(t, f.GetRaftReport(follower).IsLeader, "%s leads without the delete", follower.Name)
			}
		}

		f.Cluster.Fabric.Heal()
		require.ErrorIs(t, headKey(t, f, key, 20*time.Second), client.ErrNotFound)
		f.WaitUntilHealthy()
	})
}

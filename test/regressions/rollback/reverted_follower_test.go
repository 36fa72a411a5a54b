package rollback

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The test sends a follower's acknowledgment of entries that it lacks, as if it had then been reverted with its memory.
func TestGetWithoutTheLeaderFindsNoDeletedKeyAfterOneFollowerWasReverted(t *testing.T) {
	const failure = "a get has found a key whose delete was acknowledged"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "One follower that is reverted with its memory can cause stale gets", Failure: failure,
	})
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 100)[0]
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

		f.Cluster.Fabric.Isolate(leader.Name)
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := f.Store.Head(ctx, harness.Bucket, key)
		require.Error(t, err, failure)
	})
}

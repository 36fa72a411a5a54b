package rollback

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A clone of a follower takes part in an election and in a delete. The follower itself then has the state of a memory
// snapshot from before both, and the leader, which reaches only that follower, has the state of a paused process.
func TestRevertedFollowerConfirmsNoFormerLeader(t *testing.T) {
	const failure = "a get has found a key whose delete was acknowledged"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A follower that is reverted with its memory can confirm a former leader", Failure: failure,
	})
	var cloned *clustertest.Node
	var cloneDisk *disktest.FS
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		if !slices.Contains(config.Peers, config.ListenAddress) {
			config.FS, config.DataDirectory, config.AdvertiseAddress = cloneDisk, cloned.DataDirectory, cloned.Address
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		key, fabric := f.PutKeys("photo/", 1, 100)[0], f.Cluster.Fabric
		time.Sleep(10 * time.Second)
		leader, followers := f.SplitCoordinators()
		require.Zero(t, f.CountUnreadableKeys([]string{key}))

		cloned, cloneDisk = followers[0], followers[0].FS.(*disktest.FS).Crash(nil)
		clone := f.Cluster.AddCoordinator()
		fabric.Redirect(cloned.Address, clone.Address)
		laterHosts := []string{"writer", clone.Name, followers[1].Name}
		for _, node := range f.Cluster.Volumes {
			laterHosts = append(laterHosts, node.Name)
		}
		for _, laterHost := range laterHosts {
			for _, formerHost := range []string{"client", leader.Name, cloned.Name} {
				fabric.Block(laterHost, formerHost)
				fabric.Block(formerHost, laterHost)
			}
			fabric.ResetConnections(laterHost)
		}
		writer := f.ConnectClient("writer", 0)
		require.Eventually(t, func() bool { return writer.Delete(t.Context(), harness.Bucket, key, nil) == nil },
			20*time.Second, 100*time.Millisecond, "the clone and the other follower have not acknowledged the delete")

		require.Error(t, headKey(t, f, key, time.Second), failure)
	})
}

const lostWriteFailure = "leads without an acknowledged write"

// commitAndRevertFollower commits an entry that only the leader holds, as after the revert of the follower that has
// acknowledged it, and isolates the leader. It returns the followers.
func commitAndRevertFollower(
	t *testing.T, f *harness.Fixture, impairLeader func(leaderName string),
) []*clustertest.Node {
	time.Sleep(10 * time.Second)
	leader, followers := f.SplitCoordinators()
	for _, follower := range followers {
		f.Cluster.Fabric.Block(leader.Name, follower.Name)
	}
	impairLeader(leader.Name)
	done := make(chan error)
	go func() { done <- f.Store.CreateBucket(t.Context(), "later") }()
	time.Sleep(20 * time.Millisecond)
	report := f.GetRaftReport(leader)
	f.SendRaftMessage(report.Cluster.ClusterId, followers[0].Address, leader.Address,
		&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: &report.Term, Index: &report.Last.Index})
	require.NoError(t, <-done)
	f.Cluster.Fabric.Isolate(leader.Name)
	return followers
}

func blockLastTwoWitnesses(f *harness.Fixture, leaderName string) {
	for _, volume := range f.Cluster.Volumes[2:] {
		f.Cluster.Fabric.Block(leaderName, volume.Name)
	}
}

func requireNoLeader(t *testing.T, f *harness.Fixture, followers []*clustertest.Node) {
	for range 100 {
		time.Sleep(100 * time.Millisecond)
		for _, follower := range followers {
			require.False(t, f.GetRaftReport(follower).IsLeader, "%s %s", follower.Name, lostWriteFailure)
		}
	}
}

// The write quorum of 4 witnesses is 2, so the candidate's quorum can lack the position of the leader's last entry.
func TestFollowersElectNoLeaderThatLacksAFinalEntryBesideFourWitnesses(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A reverted follower can lose writes that only 2 of 4 witnesses have recorded", Failure: lostWriteFailure,
	})
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		followers := commitAndRevertFollower(t, f, func(leaderName string) { blockLastTwoWitnesses(f, leaderName) })
		harness.KillNodes(f.Cluster.Volumes[:2])
		requireNoLeader(t, f, followers)
	})
}

func TestCandidateWaitsForThirdOfFourWitnesses(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		followers := commitAndRevertFollower(t, f, func(leaderName string) { blockLastTwoWitnesses(f, leaderName) })
		for _, follower := range followers {
			for _, volume := range f.Cluster.Volumes[:2] {
				f.Cluster.Fabric.SetDelay(volume.Name, follower.Name, 20*time.Millisecond)
			}
		}
		requireNoLeader(t, f, followers)
	})
}

func TestCommitWaitsForThirdOfFourWitnesses(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		followers := commitAndRevertFollower(t, f, func(leaderName string) {
			blockLastTwoWitnesses(f, leaderName)
			time.AfterFunc(80*time.Millisecond, func() { f.Cluster.Fabric.Unblock(leaderName, f.Cluster.Volumes[2].Name) })
		})
		harness.KillNodes(f.Cluster.Volumes[:2])
		requireNoLeader(t, f, followers)
	})
}

package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// restoreWithoutFence is RestoreCoordinators with --skip-fence.
func restoreWithoutFence(f *harness.RestoreFixture, path string) {
	for _, node := range f.Cluster.Coordinators {
		node.Kill()
		node.FS = disktest.New()
	}
	config := f.NewRecoveryConfig(f.Cluster.Coordinators[0])
	config.SkipsFence = true
	plan, err := recovery.RestoreBackup(f.T.Context(), config, path)
	require.NoError(f.T, err)
	f.StartSuccessor(plan)
}

func restartVolumes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		_ = node.Stop() // It has exited if it has met another cluster.
		node.Start()
	}
}

func readRegister(f *harness.RestoreFixture, node *clustertest.Node) *consensuspb.WitnessRegister {
	register, err := consensuspb.MethodUpdateWitness.Call(
		f.T.Context(), f.Admin.RPC.GetPeer(node.Address), &consensuspb.WitnessRegister{})
	require.NoError(f.T, err)
	return register
}

func TestVolumesMoveAfterSkippedFenceAndLossOfTwoWitnesses(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 20, 100)
		path, _ := f.CreateBackup()
		restoreWithoutFence(f, path)
		f.MoveVolumes(f.Cluster.Volumes[:3]...)
		time.Sleep(10 * time.Second)
		require.True(t, f.GetVolumeReport(f.Cluster.Volumes[0]).IsWitness)
		harness.KillNodes(f.Cluster.Volumes[:2])
		restartVolumes(f.Cluster.Volumes[3:])
		time.Sleep(time.Minute)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// The backup does not name the first restore, so the second must find it in the registers.
func TestVolumesMoveAfterRepeatedRestoreThatSkipsTheFence(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 5, 100)
		path, _ := f.CreateBackup()
		harness.KillNodes(f.Cluster.Coordinators)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.RestoreAtOtherAddress(path))
		harness.KillNodes(f.Cluster.Volumes[1:])
		restoreWithoutFence(f, path)
		f.MoveVolumes(f.Cluster.Volumes...)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// Nothing orders the two restores, so the fence stays until a third one has read it.
func TestFenceThatNoRestoreHasReadStaysUntilTheRestoreIsRepeated(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 5, 100)
		path, _ := f.CreateBackup()
		harness.KillNodes(f.Cluster.Coordinators)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.RestoreAtOtherAddress(path))
		fencingID := readRegister(f, f.Cluster.Volumes[0]).ClusterId
		harness.KillNodes(f.Cluster.Volumes)
		restoreWithoutFence(f, path)
		harness.StartNodes(f.Cluster.Volumes)
		time.Sleep(time.Minute)
		for _, node := range f.Cluster.Volumes {
			require.Equal(t, fencingID, readRegister(f, node).ClusterId)
		}

		restoreWithoutFence(f, path)
		f.MoveVolumes(f.Cluster.Volumes...)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// A leader of cluster version 2 that has no witnesses claims a moving volume without a nonce.
func TestClaimWithoutNonceTakesARegisterOnlyFromTheClusterThatTheVolumeLeaves(t *testing.T) {
	const firstRestoreID, secondRestoreID protocol.ClusterID = 1, 2
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		time.Sleep(10 * time.Second)
		harness.KillNodes(f.Cluster.Coordinators)
		nodes := f.Cluster.Volumes[:1]
		enrollRegister := func(id protocol.ClusterID) error {
			restartVolumes(nodes)
			time.Sleep(5 * time.Second)
			_, err := consensuspb.MethodEnrollWitness.Call(t.Context(), f.Admin.RPC.GetPeer(nodes[0].Address),
				&consensuspb.EnrollWitnessRequest{ClusterId: id})
			return err
		}
		require.NotZero(t, readRegister(f, nodes[0]).MemberDiskHash)
		f.RestoredClusterID = firstRestoreID
		require.NoError(t, enrollRegister(firstRestoreID))
		require.NoError(t, enrollRegister(secondRestoreID))
		require.ErrorContains(t, enrollRegister(firstRestoreID), "the register belongs to cluster")
	})
}

// A fence with an arbitrary ID stands for the restore of a release that records no predecessors.
func TestFencedVolumeDoesNotClaimToBeAMemberOfAnotherCluster(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		time.Sleep(10 * time.Second)
		harness.KillNodes(f.Cluster.Coordinators)
		time.Sleep(5 * time.Second)
		for _, node := range f.Cluster.Volumes {
			register, err := consensuspb.MethodEnrollWitness.Call(t.Context(), f.Admin.RPC.GetPeer(node.Address),
				&consensuspb.EnrollWitnessRequest{ClusterId: 1})
			require.NoError(t, err)
			require.Zero(t, register.MemberDiskHash)
		}
	})
}

func TestCoordinatorsAreSupersededAfterTheirWitnessesHaveMoved(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		time.Sleep(10 * time.Second)
		path, _ := f.CreateBackup()
		harness.KillNodes(f.Cluster.Coordinators)
		oldNode := f.Cluster.Coordinators[0]
		oldDisk := oldNode.FS
		f.RestoreCluster(path)
		harness.KillNodes(f.Cluster.Coordinators)
		oldNode.FS = oldDisk
		oldNode.Start()
		time.Sleep(30 * time.Second)
		diagnosis, err := consensuspb.MethodDiagnose.Call(t.Context(), f.Admin.RPC.GetPeer(oldNode.Address),
			&consensuspb.Empty{})
		require.NoError(t, err)
		require.True(t, diagnosis.IsSuperseded)
	})
}

package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// revertNodes restarts the coordinators and the witnesses on their snapshots.
func revertNodes(r *harness.Rollback) {
	for node := range r.Disks {
		node.Kill()
	}
	r.StartOnCopies()
}

func dismissAheadVolumes(r *harness.Rollback) {
	require.NoError(r.T, r.Admin.DismissVolumes(r.T.Context(), r.GetReport().ListAheadVolumes()))
}

// killAndRemoveMark stops a volume and deletes its mark file.
func killAndRemoveMark(r *harness.Rollback, node *clustertest.Node) {
	node.Kill()
	require.NoError(r.T, node.FS.Remove(node.FS.PathJoin(node.DataDirectory, "mark")))
}

func TestDismissalRetainsReplicasOfVolumeWithoutMark(t *testing.T) {
	for name, isRunning := range map[string]bool{"running at the dismissal": true, "down at the dismissal": false} {
		t.Run(name, func(t *testing.T) {
			config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				f.PutKeys("old/", 50, harness.RollbackKeyBytes)
				r := f.PrepareRollback()
				f.PutKeys("new/", 50, harness.RollbackKeyBytes)
				expectedBytes, unmarked := countSurvivingBytes(r), r.Survivors[0]
				killAndRemoveMark(r, unmarked)
				revertNodes(r)
				time.Sleep(10 * time.Second)
				if isRunning {
					unmarked.Start()
				}
				time.Sleep(10 * time.Second)
				dismissAheadVolumes(r)
				time.Sleep(10 * time.Second)
				if !isRunning {
					unmarked.Start()
				}
				f.WaitUntilHealthy()
				time.Sleep(3 * time.Minute)

				require.Equal(t, expectedBytes, countSurvivingBytes(r))
				for _, volume := range f.GetReport().Volumes {
					require.True(t, volume.IsRetaining, volume.Name)
				}
			})
		})
	}
}

func TestDismissalRetainsQueuedDeletions(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("old/", 20, harness.RollbackKeyBytes)
		for _, key := range keys {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		}
		r := f.PrepareRollback()
		time.Sleep(time.Second)
		revertNodes(r)
		time.Sleep(10 * time.Second)
		dismissAheadVolumes(r)
		time.Sleep(protocol.DefaultDeletionGrace)

		require.EqualValues(t, len(keys)*protocol.ReplicaCount*harness.RollbackKeyBytes, f.GetReport().Usage.LiveBytes)
	})
}

func TestRunningNodesFollowRollbackAcrossElections(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		r := f.PrepareRollback()
		for index := range 9 {
			require.NoError(t, f.Admin.TransferLeadership(t.Context(), f.Cluster.CoordinatorAddresses[index%2]))
			time.Sleep(time.Second)
		}
		f.PutKeys("new/", 20, harness.RollbackKeyBytes)
		revertNodes(r)
		time.Sleep(10 * time.Second)
		laterAdmin := f.Cluster.NewOperator()
		defer laterAdmin.Close()
		require.NoError(t, laterAdmin.TransferLeadership(t.Context(), f.Cluster.CoordinatorAddresses[2]))

		dismissAheadVolumes(r)
		f.WaitUntilHealthy()
		require.Zero(t, f.CountUnreadableKeys(f.PutKeys("later/", 5, harness.RollbackKeyBytes)))
	})
}

package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// revertNodes restarts the coordinators and the witnesses on their snapshots.
func (r *rollback) revertNodes() {
	for node := range r.disks {
		node.Kill()
	}
	r.startOnCopies()
}

func (r *rollback) dismissAheadVolumes() {
	require.NoError(r.t, r.admin.DismissVolumes(r.t.Context(), r.getReport().ListAheadVolumes()))
}

// killAndRemoveMark stops a volume and deletes its mark file.
func (r *rollback) killAndRemoveMark(node *clustertest.Node) {
	node.Kill()
	require.NoError(r.t, node.FS.Remove(node.FS.PathJoin(node.DataDirectory, "mark")))
}

func TestDismissalRetainsReplicasOfVolumeWithoutMark(t *testing.T) {
	for name, isRunning := range map[string]bool{"running at the dismissal": true, "down at the dismissal": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
				f.putKeys("old/", 50, rollbackKeyBytes)
				r := f.prepareRollback()
				f.putKeys("new/", 50, rollbackKeyBytes)
				expectedBytes, unmarked := r.countSurvivingBytes(), r.survivors[0]
				r.killAndRemoveMark(unmarked)
				r.revertNodes()
				time.Sleep(10 * time.Second)
				if isRunning {
					unmarked.Start()
				}
				time.Sleep(10 * time.Second)
				r.dismissAheadVolumes()
				time.Sleep(10 * time.Second)
				if !isRunning {
					unmarked.Start()
				}
				f.waitUntilHealthy()
				time.Sleep(3 * time.Minute)

				require.Equal(t, expectedBytes, r.countSurvivingBytes())
				for _, volume := range f.getReport().Volumes {
					require.True(t, volume.IsRetaining, volume.Name)
				}
			})
		})
	}
}

func TestDismissalRetainsQueuedDeletions(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("old/", 20, rollbackKeyBytes)
		for _, key := range keys {
			require.NoError(t, f.store.Delete(t.Context(), bucket, key, nil))
		}
		r := f.prepareRollback()
		time.Sleep(time.Second)
		r.revertNodes()
		time.Sleep(10 * time.Second)
		r.dismissAheadVolumes()
		time.Sleep(protocol.DefaultDeletionGrace)

		require.EqualValues(t, len(keys)*protocol.ReplicaCount*rollbackKeyBytes, f.getReport().Usage.LiveBytes)
	})
}

func TestRunningNodesFollowRollbackAcrossElections(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		r := f.prepareRollback()
		for index := range 9 {
			require.NoError(t, f.admin.TransferLeadership(t.Context(), f.cluster.CoordinatorAddresses[index%2]))
			time.Sleep(time.Second)
		}
		f.putKeys("new/", 20, rollbackKeyBytes)
		r.revertNodes()
		time.Sleep(10 * time.Second)
		laterAdmin := f.cluster.NewOperator()
		defer laterAdmin.Close()
		require.NoError(t, laterAdmin.TransferLeadership(t.Context(), f.cluster.CoordinatorAddresses[2]))

		r.dismissAheadVolumes()
		f.waitUntilHealthy()
		require.Zero(t, f.countUnreadableKeys(f.putKeys("later/", 5, rollbackKeyBytes)))
	})
}

package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const undoneFenceFailure = "the superseded cluster has taken a fenced volume"

// checkFenceOfPendingMoves repeats a restore while the first one's coordinators are cut off, and the moves to them of
// all but movedCount volumes are pending.
func checkFenceOfPendingMoves(t *testing.T, movedCount int, restartsVolumes bool) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.RestoreCoordinators(path)
		restartVolumes(f.Cluster.Volumes[:movedCount])
		time.Sleep(20 * time.Second)
		for _, node := range f.Cluster.Volumes[:movedCount] {
			require.NotZero(t, readRegister(f, node).VolumeId)
		}
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.Isolate(node.Name)
		}
		pending := f.Cluster.Volumes[movedCount:]
		harness.KillNodes(pending)
		harness.StartNodes(pending)
		time.Sleep(10 * time.Second)
		require.NoError(t, f.RestoreAtOtherAddress(path))
		if restartsVolumes {
			harness.KillNodes(pending)
			harness.StartNodes(pending)
		}
		f.Cluster.Fabric.Heal()
		time.Sleep(time.Minute)
		for _, node := range f.Cluster.Volumes {
			require.NotEqual(t, f.RestoredClusterID, readRegister(f, node).ClusterId, undoneFenceFailure)
		}
	})
}

func TestPendingMoveDoesNotUndoALaterFence(t *testing.T) {
	checkFenceOfPendingMoves(t, 0, false)
}

func TestRestartedMoveDoesNotUndoALaterFenceOfAClusterWithWitnesses(t *testing.T) {
	checkFenceOfPendingMoves(t, 3, true)
}

func TestRestartedMoveDoesNotUndoALaterFenceOfAClusterWithoutWitnesses(t *testing.T) {
	checkFenceOfPendingMoves(t, 0, true)
}

func TestLeaderWithoutWitnessesDoesNotUndoTheFenceOfItsMovedVolumes(t *testing.T) {
	checkFenceOfPendingMoves(t, 2, false)
}

package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestVolumeFindsCoordinatorsThatReplacedAllOthersDuringItsPartition(t *testing.T) {
	checkMissedReplacement(t, false)
}

func TestVolumeFindsNewCoordinatorsAfterARestartDuringItsPartition(t *testing.T) {
	checkMissedReplacement(t, true)
}

func checkMissedReplacement(t *testing.T, isRestarted bool) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[0]
		f.Cluster.Fabric.Isolate(node.Name)
		if isRestarted {
			node.Kill()
			node.Start()
		}
		time.Sleep(time.Minute)
		for _, removed := range slices.Clone(f.Cluster.Coordinators) {
			require.NoError(t, f.AddCoordinator(f.Cluster.AddCoordinator().Address))
			require.NoError(t, f.Admin.RemoveCoordinator(t.Context(), removed.Address))
			removed.Kill()
			time.Sleep(5 * time.Second)
		}
		f.Cluster.Fabric.Reconnect(node.Name)
		time.Sleep(30 * time.Second)
		require.Equal(t, health.StateWritable, f.GetVolumeReport(node).State)
	})
}

package regressions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestVolumeFindsCoordinatorsThatReplacedAllOthersDuringItsPartition(t *testing.T) {
	checkMissedReplacement(t, false)
}

func TestVolumeFindsNewCoordinatorsAfterARestartDuringItsPartition(t *testing.T) {
	checkMissedReplacement(t, true)
}

func checkMissedReplacement(t *testing.T, isRestarted bool) {
	runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		node := f.cluster.Volumes[0]
		f.cluster.Fabric.Isolate(node.Name)
		if isRestarted {
			node.Kill()
			node.Start()
		}
		time.Sleep(time.Minute)
		for _, removed := range slices.Clone(f.cluster.Coordinators) {
			require.NoError(t, f.addCoordinator(f.cluster.AddCoordinator().Address))
			require.NoError(t, f.admin.RemoveCoordinator(t.Context(), removed.Address))
			removed.Kill()
			time.Sleep(5 * time.Second)
		}
		f.cluster.Fabric.Reconnect(node.Name)
		time.Sleep(30 * time.Second)
		require.Equal(t, health.StateWritable, f.getVolumeReport(node).State)
	})
}

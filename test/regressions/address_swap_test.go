package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestDrainContinuesAfterTwoVolumesSwapAddresses(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}, func(t *testing.T, f *fixture) {
		draining, other := f.cluster.Volumes[0], f.cluster.Volumes[1]
		require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(draining).ID, true))
		require.NoError(t, draining.Stop())
		require.NoError(t, other.Stop())
		draining.Address, other.Address = other.Address, draining.Address
		for _, node := range []*clustertest.Node{other, draining} {
			node.Start()
			time.Sleep(10 * time.Second)
		}
		report := f.getVolumeReport(draining)
		require.True(t, report.IsLive)
		require.Equal(t, health.StateDrained, report.State)
	})
}

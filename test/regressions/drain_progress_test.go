package regressions

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestDrainProgressNamesChunksWithoutAReadableReplica(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		f.putKeys("photo/", 2, 1000)
		nodes := f.cluster.Volumes
		volume := f.getVolumeReport(nodes[0])
		for range 3 {
			f.cluster.AddVolume()
		}
		require.NoError(t, f.cluster.WaitUntilWritable(6))
		killNodes(nodes)
		require.NoError(t, f.admin.ForceDrain(t.Context(), volume.ID))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorContains(t, f.admin.WaitForDrain(ctx, volume, ignoreProgress), "2 chunks have no readable replica")
	})
}

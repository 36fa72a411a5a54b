package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestDrainProgressNamesChunksWithoutAReadableReplica(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 2, 1000)
		nodes := f.Cluster.Volumes
		volume := f.GetVolumeReport(nodes[0])
		for range 3 {
			f.Cluster.AddVolume()
		}
		require.NoError(t, f.Cluster.WaitUntilWritable(6))
		harness.KillNodes(nodes)
		require.NoError(t, f.Admin.ForceDrain(t.Context(), volume.ID))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorContains(t, f.Admin.WaitForDrain(ctx, volume, harness.IgnoreProgress),
			"2 chunks have no readable replica")
	})
}

package requests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestDeleteNeedsThreeVolumesThatAnswerNow(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 5, 100)
		for index, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.Isolate(node.Name)
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, keys[index], nil))
			f.Cluster.Fabric.Reconnect(node.Name)
		}
		for _, node := range f.Cluster.Volumes[:2] {
			f.Cluster.Fabric.Isolate(node.Name)
		}
		require.ErrorIs(t, f.Store.Delete(t.Context(), harness.Bucket, keys[4], nil), client.ErrUnavailable)
		require.Equal(t, 1, f.CountObjects())
	})
}

package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestDeleteNeedsThreeVolumesThatAnswerNow(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 5, 100)
		for index, node := range f.cluster.Volumes {
			f.cluster.Fabric.Isolate(node.Name)
			require.NoError(t, f.store.Delete(t.Context(), bucket, keys[index], nil))
			f.cluster.Fabric.Reconnect(node.Name)
		}
		for _, node := range f.cluster.Volumes[:2] {
			f.cluster.Fabric.Isolate(node.Name)
		}
		require.ErrorIs(t, f.store.Delete(t.Context(), bucket, keys[4], nil), client.ErrUnavailable)
		require.Equal(t, 1, f.countObjects())
	})
}

package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRestartLoopIsUnhealthyButRollingRestartIsNot(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		restartVolume := func(node *clustertest.Node) {
			node.Kill()
			time.Sleep(2 * time.Second)
			node.Start()
			time.Sleep(3 * time.Second)
		}
		for _, node := range f.Cluster.Volumes {
			restartVolume(node)
			require.Empty(t, f.GetReport().Problems)
		}
		for range 5 {
			restartVolume(f.Cluster.Volumes[0])
		}
		require.Equal(t, []string{"volumes that are up, but fail repeatedly: volume-1"}, f.GetReport().Problems)
		time.Sleep(35 * time.Second)
		require.Empty(t, f.GetReport().Problems)
	})
}

package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestRestartLoopIsUnhealthyButRollingRestartIsNot(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		restartVolume := func(node *clustertest.Node) {
			node.Kill()
			time.Sleep(2 * time.Second)
			node.Start()
			time.Sleep(3 * time.Second)
		}
		for _, node := range f.cluster.Volumes {
			restartVolume(node)
			require.Empty(t, f.getReport().Problems)
		}
		for range 5 {
			restartVolume(f.cluster.Volumes[0])
		}
		require.Equal(t, []string{"volumes that are up, but fail repeatedly: volume-1"}, f.getReport().Problems)
		time.Sleep(35 * time.Second)
		require.Empty(t, f.getReport().Problems)
	})
}

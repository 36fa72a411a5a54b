package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestRestartedLeaderRefusesDrainThatWouldStopPuts(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		node := f.cluster.Volumes[0]
		id := f.getVolumeReport(node).ID
		f.cluster.Volumes[3].Kill()
		killNodes(f.cluster.Coordinators)
		f.cluster.Fabric.Isolate(node.Name)
		time.AfterFunc(2500*time.Millisecond, func() { f.cluster.Fabric.Reconnect(node.Name) })
		startNodes(f.cluster.Coordinators)
		require.ErrorContains(t, f.admin.SetDraining(t.Context(), id, true), "cannot be drained")
	})
}

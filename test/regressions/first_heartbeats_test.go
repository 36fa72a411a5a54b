package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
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

func TestRestartedLeaderTakesNoRunningVolumeForDown(t *testing.T) {
	for name, check := range map[string]func(*testing.T, *fixture, []protocol.VolumeID){
		"preview of a raise": func(t *testing.T, f *fixture, _ []protocol.VolumeID) {
			report, err := f.admin.GetVersionReport(t.Context())
			require.NoError(t, err)
			require.Empty(t, report.AbsentVolumes)
		},
		"preview of a maintenance": func(t *testing.T, f *fixture, ids []protocol.VolumeID) {
			preview, err := f.admin.PreviewMaintenance(t.Context(), ids[1:2])
			require.NoError(t, err)
			require.True(t, preview.AcceptsPuts)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
				node, ids := f.cluster.Volumes[0], f.listVolumeIDs(f.cluster.Volumes)
				killNodes(f.cluster.Coordinators)
				f.cluster.Fabric.Isolate(node.Name)
				time.AfterFunc(2500*time.Millisecond, func() { f.cluster.Fabric.Reconnect(node.Name) })
				startNodes(f.cluster.Coordinators)
				check(t, f, ids)
			})
		})
	}
}

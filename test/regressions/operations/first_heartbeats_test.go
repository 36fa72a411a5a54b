package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRestartedLeaderRefusesDrainThatWouldStopPuts(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[0]
		id := f.GetVolumeReport(node).ID
		f.Cluster.Volumes[3].Kill()
		harness.KillNodes(f.Cluster.Coordinators)
		f.Cluster.Fabric.Isolate(node.Name)
		time.AfterFunc(2500*time.Millisecond, func() { f.Cluster.Fabric.Reconnect(node.Name) })
		harness.StartNodes(f.Cluster.Coordinators)
		require.ErrorContains(t, f.Admin.SetDraining(t.Context(), id, true), "cannot be drained")
	})
}

func TestRestartedLeaderTakesNoRunningVolumeForDown(t *testing.T) {
	for name, check := range map[string]func(*testing.T, *harness.Fixture, []protocol.VolumeID){
		"preview of a raise": func(t *testing.T, f *harness.Fixture, _ []protocol.VolumeID) {
			report, err := f.Admin.GetVersionReport(t.Context())
			require.NoError(t, err)
			require.Empty(t, report.AbsentVolumes)
		},
		"preview of a maintenance": func(t *testing.T, f *harness.Fixture, ids []protocol.VolumeID) {
			preview, err := f.Admin.PreviewMaintenance(t.Context(), ids[1:2])
			require.NoError(t, err)
			require.True(t, preview.AcceptsPuts)
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
				node, ids := f.Cluster.Volumes[0], f.ListVolumeIDs(f.Cluster.Volumes)
				harness.KillNodes(f.Cluster.Coordinators)
				f.Cluster.Fabric.Isolate(node.Name)
				time.AfterFunc(2500*time.Millisecond, func() { f.Cluster.Fabric.Reconnect(node.Name) })
				harness.StartNodes(f.Cluster.Coordinators)
				check(t, f, ids)
			})
		})
	}
}

package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestStatusCountsChunksOnUnreachableVolumesAsUnreadable(t *testing.T) {
	const failure = "UnreadableCount differs from the number of failed gets"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "`status` counts replicas on unreachable volumes as readable", Failure: failure,
	})
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 8}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo", 1, 100)
		nodes := map[protocol.VolumeID]*clustertest.Node{}
		for _, node := range f.cluster.Volumes {
			nodes[f.getVolumeReport(node).ID] = node
		}
		for _, replica := range f.listReplicas(keys[0]) {
			f.cluster.Fabric.Redirect(nodes[replica.VolumeId].Address, "127.0.0.1:1")
			f.cluster.Fabric.ResetConnections(nodes[replica.VolumeId].Name)
		}
		time.Sleep(time.Minute)
		require.Equal(t, 1, f.countUnreadableKeys(keys))
		require.EqualValues(t, 1, f.getReport().Repair.Chunks.UnreadableCount, failure)
	})
}

func TestPutsBeforeTheConfirmationOfMaintenanceStayReadable(t *testing.T) {
	const failure = "the confirmed maintenance left keys unreadable"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "`volume maintenance` misses puts between its preview and the confirmation", Failure: failure,
	})
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		nodes := f.cluster.Volumes[:3]
		ids := f.listVolumeIDs(nodes)
		preview, err := f.admin.PreviewMaintenance(t.Context(), ids)
		require.NoError(t, err)
		require.Contains(t, preview.Describe(), "Every chunk stays readable.")
		keys := f.putKeys("photo", 100, 100)
		require.NoError(t, f.admin.SetMaintenance(t.Context(), ids, time.Hour))
		for _, node := range nodes {
			require.NoError(t, node.Stop())
		}
		require.Zero(t, f.countUnreadableKeys(keys), failure)
	})
}

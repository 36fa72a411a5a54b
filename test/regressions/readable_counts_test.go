package regressions

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestStatusCountsChunksOnUnreachableVolumesAsUnreadable(t *testing.T) {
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
		chunks := f.getReport().Repair.Chunks
		require.True(t, !chunks.IsComplete || chunks.UnreadableCount == 1, "before the leader's probe: %+v", chunks)
		time.Sleep(time.Minute)
		require.Equal(t, 1, f.countUnreadableKeys(keys))
		require.Equal(t, health.ChunkCounts{UnreadableCount: 1, IsComplete: true}, f.getReport().Repair.Chunks)

		for _, node := range nodes {
			f.cluster.Fabric.Redirect(node.Address, node.Address)
		}
		time.Sleep(15 * time.Second)
		require.Zero(t, f.getReport().Repair.UnderReplicatedCount)
	})
}

func TestMaintenanceCountsThePutsBeforeItsConfirmation(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		nodes := f.cluster.Volumes[:3]
		ids := f.listVolumeIDs(nodes)
		preview, err := f.admin.PreviewMaintenance(t.Context(), ids)
		require.NoError(t, err)
		require.Contains(t, preview.Describe(), "Every chunk stays readable.")
		keys := f.putKeys("photo", 100, 100)
		var volumes []health.VolumeReport
		for _, node := range nodes {
			volumes = append(volumes, f.getVolumeReport(node))
		}
		_, err = f.admin.BeginMaintenance(t.Context(), volumes, time.Hour, false)
		require.ErrorContains(t, err, "would have no readable replica")
		for _, node := range nodes {
			require.Zero(t, f.getVolumeReport(node).MaintenanceSeconds)
		}

		_, err = f.admin.BeginMaintenance(t.Context(), volumes[:2], time.Hour, false)
		require.NoError(t, err)
		for _, node := range nodes[:2] {
			require.NotZero(t, f.getVolumeReport(node).MaintenanceSeconds)
			require.NoError(t, node.Stop())
		}
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestMaintenanceCountsAPutThatIsInDoubt(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		volumes := f.getReport().Volumes
		for _, node := range f.cluster.Volumes {
			f.cluster.Fabric.SetDelay("client", node.Name, 100*time.Millisecond)
		}
		var put sync.WaitGroup
		defer put.Wait()
		put.Go(func() { f.putKeys("photo", 1, 100) })
		time.Sleep(50 * time.Millisecond)
		_, err := f.admin.BeginMaintenance(t.Context(), volumes, time.Hour, false)
		require.ErrorContains(t, err, "1 chunk would have no readable replica")
	})
}

func TestCancelledMaintenanceKeepsOneThatBeganDuringItsPrompt(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		f.putKeys("photo", 1, 100)
		volumes := f.getReport().Volumes
		require.NoError(t, f.admin.SetMaintenance(t.Context(), f.listVolumeIDs(f.cluster.Volumes[:1]), 2*time.Hour))
		_, err := f.admin.BeginMaintenance(t.Context(), volumes, time.Hour, false)
		require.ErrorContains(t, err, "the maintenance was cancelled")
		require.InDelta(t, 7200, f.getVolumeReport(f.cluster.Volumes[0]).MaintenanceSeconds, 60)
	})
}

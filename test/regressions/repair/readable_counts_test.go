package repair

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestStatusCountsChunksOnUnreachableVolumesAsUnreadable(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 8}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo", 1, 100)
		nodes := map[protocol.VolumeID]*clustertest.Node{}
		for _, node := range f.Cluster.Volumes {
			nodes[f.GetVolumeReport(node).ID] = node
		}
		for _, replica := range f.ListReplicas(keys[0]) {
			f.Cluster.Fabric.Redirect(nodes[replica.VolumeId].Address, "127.0.0.1:1")
			f.Cluster.Fabric.ResetConnections(nodes[replica.VolumeId].Name)
		}
		chunks := f.GetReport().Repair.Chunks
		require.True(t, !chunks.IsComplete || chunks.UnreadableCount == 1, "before the leader's probe: %+v", chunks)
		time.Sleep(time.Minute)
		require.Equal(t, 1, f.CountUnreadableKeys(keys))
		require.Equal(t, health.ChunkCounts{UnreadableCount: 1, IsComplete: true}, f.GetReport().Repair.Chunks)

		for _, node := range nodes {
			f.Cluster.Fabric.Redirect(node.Address, node.Address)
		}
		time.Sleep(15 * time.Second)
		require.Zero(t, f.GetReport().Repair.UnderReplicatedCount)
	})
}

func TestMaintenanceCountsThePutsBeforeItsConfirmation(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		nodes := f.Cluster.Volumes[:3]
		ids := f.ListVolumeIDs(nodes)
		preview, err := f.Admin.PreviewMaintenance(t.Context(), ids)
		require.NoError(t, err)
		require.Contains(t, preview.Describe(), "Every chunk stays readable.")
		keys := f.PutKeys("photo", 100, 100)
		var volumes []health.VolumeReport
		for _, node := range nodes {
			volumes = append(volumes, f.GetVolumeReport(node))
		}
		_, err = f.Admin.BeginMaintenance(t.Context(), volumes, time.Hour, false)
		require.ErrorContains(t, err, "would have no readable replica")
		for _, node := range nodes {
			require.Zero(t, f.GetVolumeReport(node).MaintenanceSeconds)
		}

		_, err = f.Admin.BeginMaintenance(t.Context(), volumes[:2], time.Hour, false)
		require.NoError(t, err)
		for _, node := range nodes[:2] {
			require.NotZero(t, f.GetVolumeReport(node).MaintenanceSeconds)
			require.NoError(t, node.Stop())
		}
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestMaintenanceCountsAPutThatIsInDoubt(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		volumes := f.GetReport().Volumes
		for _, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.SetDelay("client", node.Name, 100*time.Millisecond)
		}
		var put sync.WaitGroup
		defer put.Wait()
		put.Go(func() { f.PutKeys("photo", 1, 100) })
		time.Sleep(50 * time.Millisecond)
		_, err := f.Admin.BeginMaintenance(t.Context(), volumes, time.Hour, false)
		require.ErrorContains(t, err, "1 chunk would have no readable replica")
	})
}

func TestCancelledMaintenanceKeepsOneThatBeganDuringItsPrompt(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo", 1, 100)
		volumes := f.GetReport().Volumes
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), f.ListVolumeIDs(f.Cluster.Volumes[:1]), 2*time.Hour))
		_, err := f.Admin.BeginMaintenance(t.Context(), volumes, time.Hour, false)
		require.ErrorContains(t, err, "the maintenance was cancelled")
		require.InDelta(t, 7200, f.GetVolumeReport(f.Cluster.Volumes[0]).MaintenanceSeconds, 60)
	})
}

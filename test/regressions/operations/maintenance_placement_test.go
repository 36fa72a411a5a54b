package operations

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestStatusReportsPutsThatMaintenanceRefuses(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), f.ListVolumeIDs(f.Cluster.Volumes[:3]), time.Hour))
		require.True(t, f.GetReport().AcceptsPuts)
		f.Cluster.Volumes[3].Kill()
		require.ErrorIs(t, f.TryPut("refused"), client.ErrUnavailable)
		require.False(t, f.GetReport().AcceptsPuts)
		require.Contains(t, f.DescribeProblems(), "puts are refused: 0 volumes outside maintenance")
	})
}

func TestPutIsRefusedAsFullIfTheVolumesOutsideMaintenanceAreFull(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4, ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-4" {
			config.CapacityBytes = 8 << 20
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), f.ListVolumeIDs(f.Cluster.Volumes[:3]), time.Hour))
		var err error
		for index := 0; err == nil; index++ {
			_, err = f.Store.Put(t.Context(), harness.Bucket, fmt.Sprint(index), bytes.NewReader(make([]byte, 100_000)), nil)
		}
		require.ErrorIs(t, err, client.ErrFull)
		require.ErrorContains(t, err, "outside maintenance")
	})
}

func TestDrainIsRefusedIfMaintenanceWouldThenStopPuts(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		ids := f.ListVolumeIDs(f.Cluster.Volumes)
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), ids[:3], time.Hour))
		f.Cluster.Volumes[4].Kill()
		time.Sleep(time.Second)
		require.ErrorContains(t, f.Admin.SetDraining(t.Context(), ids[3], true), "would stop puts")
	})
}

func setMaintenance(f *harness.Fixture, duration time.Duration) {
	require.NoError(f.T, f.Admin.SetMaintenance(f.T.Context(), f.ListVolumeIDs(listMaintainedVolumes(f)), duration))
}

// listMaintainedVolumes returns 2 of the volumes of putKeysOnFirstVolumes, and an empty one.
func listMaintainedVolumes(f *harness.Fixture) []*clustertest.Node {
	return []*clustertest.Node{f.Cluster.Volumes[0], f.Cluster.Volumes[1], f.Cluster.Volumes[3]}
}

func TestDrainKeepsAReplicaOutsideMaintenance(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys, drained := f.PutKeysOnFirstVolumes(5, 100), f.Cluster.Volumes[2]
		setMaintenance(f, time.Hour)
		require.ErrorContains(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(drained).ID, true), "would stop puts")
		require.NoError(t, f.Admin.ForceDrain(t.Context(), f.GetVolumeReport(drained).ID))
		time.Sleep(time.Minute)
		harness.KillNodes(listMaintainedVolumes(f))
		require.Zero(t, f.CountUnreadableKeys(keys))

		harness.StartNodes(listMaintainedVolumes(f))
		setMaintenance(f, 0)
		time.Sleep(time.Minute)
		require.Zero(t, f.GetVolumeReport(drained).ReplicaCount)
	})
}

func TestRepairWaitsForAVolumeOutsideMaintenance(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys, dead, outside := f.PutKeysOnFirstVolumes(5, 100), f.Cluster.Volumes[2], f.Cluster.Volumes[4]
		setMaintenance(f, time.Hour)
		dead.Kill()
		outside.Kill()
		time.Sleep(time.Second)
		require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(dead).ID, true))
		time.Sleep(10 * time.Second)
		outside.Start()
		time.Sleep(time.Minute)
		harness.KillNodes(listMaintainedVolumes(f))
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestRepairUsesVolumesInMaintenanceIfThereIsNoOther(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeysOnFirstVolumes(5, 100)
		setMaintenance(f, time.Hour)
		f.Cluster.Volumes[2].Kill()
		time.Sleep(6 * time.Minute)
		require.EqualValues(t, 5, f.GetVolumeReport(f.Cluster.Volumes[3]).ReplicaCount)
	})
}

func TestPutIsRefusedWhileTheVolumeOutsideMaintenanceIsLost(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(4), func(t *testing.T, f *harness.Fixture) {
		setMaintenance(f, time.Hour)
		outside := f.Cluster.Volumes[2]
		outside.Kill()
		time.Sleep(20 * time.Second)
		require.Equal(t, health.StateLost, f.GetVolumeReport(outside).State)
		require.ErrorContains(t, f.TryPut("refused"), "0 volumes outside maintenance are live")
	})
}

func TestMaintenanceOfAllVolumesIncludesARetiredOne(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(4), func(t *testing.T, f *harness.Fixture) {
		nodes := f.Cluster.Volumes
		allIDs := f.ListVolumeIDs(nodes)
		setMaintenanceByName := func(duration time.Duration, names ...string) (ids []protocol.VolumeID) {
			volumes, err := f.Admin.SelectMaintenanceVolumes(t.Context(), names, operator.VolumeGroups{}, duration == 0)
			require.NoError(t, err)
			for _, report := range volumes {
				ids = append(ids, report.ID)
			}
			require.NoError(t, f.Admin.SetMaintenance(t.Context(), ids, duration))
			return ids
		}
		nodes[3].Kill()
		time.Sleep(20 * time.Second)
		require.True(t, f.GetVolumeReport(nodes[3]).IsRetired())

		require.Equal(t, allIDs[:2], setMaintenanceByName(time.Hour, nodes[0].Name, nodes[1].Name))
		setMaintenanceByName(time.Hour, nodes[2].Name)
		require.NoError(t, f.TryPut("accepted"))
		require.Equal(t, allIDs[2:], setMaintenanceByName(0, nodes[2].Name))
	})
}

func TestEndOfAMaintenanceKeepsThatOfAnotherRetiredVolume(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(4), func(t *testing.T, f *harness.Fixture) {
		nodes := f.Cluster.Volumes
		ids := f.ListVolumeIDs(nodes)
		requireSoleEnd := func() {
			volumes, err := f.Admin.SelectMaintenanceVolumes(t.Context(), []string{nodes[0].Name}, operator.VolumeGroups{}, true)
			require.NoError(t, err)
			require.Len(t, volumes, 1)
		}
		nodes[3].Kill()
		time.Sleep(20 * time.Second)
		require.True(t, f.GetVolumeReport(nodes[3]).IsRetired())
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), []protocol.VolumeID{ids[0], ids[3]}, time.Hour))
		requireSoleEnd()
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), ids[:3], 2*time.Hour))
		requireSoleEnd()
	})
}

func TestReplicaLeavesMaintenanceAfterTheLostVolumeOutsideReturns(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(4), func(t *testing.T, f *harness.Fixture) {
		keys, outside := f.PutKeysOnFirstVolumes(5, 100), f.Cluster.Volumes[2]
		setMaintenance(f, time.Hour)
		outside.Kill()
		time.Sleep(time.Minute)
		require.Contains(t, f.DescribeProblems(), "up to 5 chunks only on volumes in maintenance")
		outside.Start()
		time.Sleep(time.Minute)
		require.Zero(t, f.GetReport().Repair.MaintenanceOnlyCount)
		harness.KillNodes(listMaintainedVolumes(f))
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestDrainDoesNotCountAnUnreachableReplicaOutsideMaintenance(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys, nodes := f.PutKeysOnFirstVolumes(30, 100), f.Cluster.Volumes
		maintained := []*clustertest.Node{nodes[2], nodes[3]}
		f.Cluster.Fabric.Redirect(nodes[0].Address, "127.0.0.1:1")
		f.Cluster.Fabric.ResetConnections(nodes[0].Name)
		time.Sleep(2 * time.Minute)
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), f.ListVolumeIDs(maintained), time.Hour))
		require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(nodes[1]).ID, true))
		time.Sleep(time.Minute)
		require.Zero(t, f.GetVolumeReport(nodes[1]).ReplicaCount)
		harness.KillNodes(maintained)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

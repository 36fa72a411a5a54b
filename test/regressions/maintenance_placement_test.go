package regressions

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
)

func TestStatusReportsPutsThatMaintenanceRefuses(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.admin.SetMaintenance(t.Context(), f.listVolumeIDs(f.cluster.Volumes[:3]), time.Hour))
		require.True(t, f.getReport().AcceptsPuts)
		f.cluster.Volumes[3].Kill()
		require.ErrorIs(t, f.tryPut("refused"), client.ErrUnavailable)
		require.False(t, f.getReport().AcceptsPuts)
		require.Contains(t, f.describeProblems(), "puts are refused: 0 volumes outside maintenance")
	})
}

func TestPutIsRefusedAsFullIfTheVolumesOutsideMaintenanceAreFull(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4, ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-4" {
			config.CapacityBytes = 8 << 20
		}
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		require.NoError(t, f.admin.SetMaintenance(t.Context(), f.listVolumeIDs(f.cluster.Volumes[:3]), time.Hour))
		var err error
		for index := 0; err == nil; index++ {
			_, err = f.store.Put(t.Context(), bucket, fmt.Sprint(index), bytes.NewReader(make([]byte, 100_000)), nil)
		}
		require.ErrorIs(t, err, client.ErrFull)
		require.ErrorContains(t, err, "outside maintenance")
	})
}

func TestDrainIsRefusedIfMaintenanceWouldThenStopPuts(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}, func(t *testing.T, f *fixture) {
		ids := f.listVolumeIDs(f.cluster.Volumes)
		require.NoError(t, f.admin.SetMaintenance(t.Context(), ids[:3], time.Hour))
		f.cluster.Volumes[4].Kill()
		time.Sleep(time.Second)
		require.ErrorContains(t, f.admin.SetDraining(t.Context(), ids[3], true), "would stop puts")
	})
}

// putKeysOnFirstVolumes gives each key its replicas on the first 3 volumes.
func (f *fixture) putKeysOnFirstVolumes(keyCount, size int) (keys []string) {
	killNodes(f.cluster.Volumes[3:])
	keys = f.putKeys("photo", keyCount, size)
	f.startVolumes(f.cluster.Volumes[3:])
	return keys
}

func (f *fixture) setMaintenance(duration time.Duration) {
	require.NoError(f.t, f.admin.SetMaintenance(f.t.Context(), f.listVolumeIDs(f.listMaintainedVolumes()), duration))
}

// listMaintainedVolumes returns 2 of the volumes of putKeysOnFirstVolumes, and an empty one.
func (f *fixture) listMaintainedVolumes() []*clustertest.Node {
	return []*clustertest.Node{f.cluster.Volumes[0], f.cluster.Volumes[1], f.cluster.Volumes[3]}
}

func TestDrainKeepsAReplicaOutsideMaintenance(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		keys, drained := f.putKeysOnFirstVolumes(5, 100), f.cluster.Volumes[2]
		f.setMaintenance(time.Hour)
		require.ErrorContains(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(drained).ID, true), "would stop puts")
		require.NoError(t, f.admin.ForceDrain(t.Context(), f.getVolumeReport(drained).ID))
		time.Sleep(time.Minute)
		killNodes(f.listMaintainedVolumes())
		require.Zero(t, f.countUnreadableKeys(keys))

		startNodes(f.listMaintainedVolumes())
		f.setMaintenance(0)
		time.Sleep(time.Minute)
		require.Zero(t, f.getVolumeReport(drained).ReplicaCount)
	})
}

func TestRepairWaitsForAVolumeOutsideMaintenance(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}, func(t *testing.T, f *fixture) {
		keys, dead, outside := f.putKeysOnFirstVolumes(5, 100), f.cluster.Volumes[2], f.cluster.Volumes[4]
		f.setMaintenance(time.Hour)
		dead.Kill()
		outside.Kill()
		time.Sleep(time.Second)
		require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(dead).ID, true))
		time.Sleep(10 * time.Second)
		outside.Start()
		time.Sleep(time.Minute)
		killNodes(f.listMaintainedVolumes())
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestRepairUsesVolumesInMaintenanceIfThereIsNoOther(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		f.putKeysOnFirstVolumes(5, 100)
		f.setMaintenance(time.Hour)
		f.cluster.Volumes[2].Kill()
		time.Sleep(6 * time.Minute)
		require.EqualValues(t, 5, f.getVolumeReport(f.cluster.Volumes[3]).ReplicaCount)
	})
}

func TestPutIsRefusedWhileTheVolumeOutsideMaintenanceIsLost(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(4), func(t *testing.T, f *fixture) {
		f.setMaintenance(time.Hour)
		outside := f.cluster.Volumes[2]
		outside.Kill()
		time.Sleep(20 * time.Second)
		require.Equal(t, health.StateLost, f.getVolumeReport(outside).State)
		require.ErrorContains(t, f.tryPut("refused"), "0 volumes outside maintenance are live")
	})
}

func TestMaintenanceOfAllVolumesIncludesARetiredOne(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(4), func(t *testing.T, f *fixture) {
		nodes := f.cluster.Volumes
		allIDs := f.listVolumeIDs(nodes)
		setMaintenanceByName := func(duration time.Duration, names ...string) (ids []protocol.VolumeID) {
			volumes, err := f.admin.SelectMaintenanceVolumes(t.Context(), names, operator.VolumeGroups{}, duration == 0)
			require.NoError(t, err)
			for _, report := range volumes {
				ids = append(ids, report.ID)
			}
			require.NoError(t, f.admin.SetMaintenance(t.Context(), ids, duration))
			return ids
		}
		nodes[3].Kill()
		time.Sleep(20 * time.Second)
		require.True(t, f.getVolumeReport(nodes[3]).IsRetired())

		require.Equal(t, allIDs[:2], setMaintenanceByName(time.Hour, nodes[0].Name, nodes[1].Name))
		setMaintenanceByName(time.Hour, nodes[2].Name)
		require.NoError(t, f.tryPut("accepted"))
		require.Equal(t, allIDs[2:], setMaintenanceByName(0, nodes[2].Name))
	})
}

func TestEndOfAMaintenanceKeepsThatOfAnotherRetiredVolume(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(4), func(t *testing.T, f *fixture) {
		nodes := f.cluster.Volumes
		ids := f.listVolumeIDs(nodes)
		requireSoleEnd := func() {
			volumes, err := f.admin.SelectMaintenanceVolumes(t.Context(), []string{nodes[0].Name}, operator.VolumeGroups{}, true)
			require.NoError(t, err)
			require.Len(t, volumes, 1)
		}
		nodes[3].Kill()
		time.Sleep(20 * time.Second)
		require.True(t, f.getVolumeReport(nodes[3]).IsRetired())
		require.NoError(t, f.admin.SetMaintenance(t.Context(), []protocol.VolumeID{ids[0], ids[3]}, time.Hour))
		requireSoleEnd()
		require.NoError(t, f.admin.SetMaintenance(t.Context(), ids[:3], 2*time.Hour))
		requireSoleEnd()
	})
}

func TestReplicaLeavesMaintenanceAfterTheLostVolumeOutsideReturns(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(4), func(t *testing.T, f *fixture) {
		keys, outside := f.putKeysOnFirstVolumes(5, 100), f.cluster.Volumes[2]
		f.setMaintenance(time.Hour)
		outside.Kill()
		time.Sleep(time.Minute)
		require.Contains(t, f.describeProblems(), "up to 5 chunks only on volumes in maintenance")
		outside.Start()
		time.Sleep(time.Minute)
		require.Zero(t, f.getReport().Repair.MaintenanceOnlyCount)
		killNodes(f.listMaintainedVolumes())
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestDrainDoesNotCountAnUnreachableReplicaOutsideMaintenance(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}, func(t *testing.T, f *fixture) {
		keys, nodes := f.putKeysOnFirstVolumes(30, 100), f.cluster.Volumes
		maintained := []*clustertest.Node{nodes[2], nodes[3]}
		f.cluster.Fabric.Redirect(nodes[0].Address, "127.0.0.1:1")
		f.cluster.Fabric.ResetConnections(nodes[0].Name)
		time.Sleep(2 * time.Minute)
		require.NoError(t, f.admin.SetMaintenance(t.Context(), f.listVolumeIDs(maintained), time.Hour))
		require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(nodes[1]).ID, true))
		time.Sleep(time.Minute)
		require.Zero(t, f.getVolumeReport(nodes[1]).ReplicaCount)
		killNodes(maintained)
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

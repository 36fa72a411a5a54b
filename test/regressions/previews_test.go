package regressions

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
)

func TestDrainIsRefusedIfTheThirdRemainingVolumeIsFull(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4, ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-3" {
			config.CapacityBytes = 8 << 20
		}
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		require.NoError(t, f.cluster.Volumes[3].Stop())
		var err error
		for index := 0; err == nil; index++ {
			_, err = f.store.Put(t.Context(), bucket, fmt.Sprint(index), bytes.NewReader(make([]byte, 100_000)), nil)
		}
		require.ErrorIs(t, err, client.ErrUnavailable)
		f.cluster.Volumes[3].Start()
		time.Sleep(5 * time.Second)

		id := f.getVolumeReport(f.cluster.Volumes[0]).ID
		require.ErrorContains(t, f.admin.SetDraining(t.Context(), id, true), "would stop puts")
		preview, err := f.admin.PreviewMaintenance(t.Context(), []protocol.VolumeID{id})
		require.NoError(t, err)
		require.False(t, preview.AcceptsPuts)
		require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(f.cluster.Volumes[2]).ID, true))
	})
}

func TestDrainIsRefusedIfTheThirdRemainingVolumeIsNotWritable(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		f.putKeys("photo", 10, 100)
		unlinked := f.cluster.Volumes[3]
		require.NoError(t, unlinked.FS.RemoveAll(unlinked.DataDirectory))
		time.Sleep(time.Minute)
		require.True(t, f.getVolumeReport(unlinked).IsLive)
		err := f.admin.SetDraining(t.Context(), f.getVolumeReport(f.cluster.Volumes[0]).ID, true)
		require.ErrorContains(t, err, "would stop puts")
	})
}

func TestMaintenancePreviewCountsTheWitnessesWhileAVoterIsDown(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 9}, func(t *testing.T, f *fixture) {
		time.Sleep(20 * time.Second)
		var witnessIDs []protocol.VolumeID
		for _, volume := range f.getReport().Volumes {
			if volume.IsWitness {
				witnessIDs = append(witnessIDs, volume.ID)
			}
		}
		for _, expected := range []bool{true, false} {
			preview, err := f.admin.PreviewMaintenance(t.Context(), witnessIDs[:len(witnessIDs)/2+1])
			require.NoError(t, err)
			require.Equal(t, expected, preview.AcceptsPuts)
			_, followers := f.splitCoordinators()
			require.NoError(t, followers[0].Stop())
		}
	})
}

func TestPutNeedsVolumeOutsideMaintenance(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		var ids []protocol.VolumeID
		for _, node := range f.cluster.Volumes {
			ids = append(ids, f.getVolumeReport(node).ID)
		}
		require.NoError(t, f.admin.SetMaintenance(t.Context(), ids, time.Hour))
		f.putKeys("all-in-maintenance/", 1, 100)
		require.NoError(t, f.admin.SetMaintenance(t.Context(), ids[3:], 0))

		f.cluster.Fabric.Isolate("volume-4")
		for range 2 { // The leader considers the isolated volume live at the first put, and down at the second.
			_, err := f.store.Put(t.Context(), bucket, "refused", bytes.NewReader([]byte("content")), nil)
			require.ErrorContains(t, err, "0 volumes outside maintenance")
		}
		f.cluster.Fabric.Reconnect("volume-4")
		require.NoError(t, f.cluster.WaitUntilWritable(4))
		keys := f.putKeys("photo/", 10, 100)
		killNodes(f.cluster.Volumes[:3])
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestPutsAfterTheMaintenancePreviewStayReadable(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		var ids []protocol.VolumeID
		for _, node := range f.cluster.Volumes[:3] {
			ids = append(ids, f.getVolumeReport(node).ID)
		}
		require.NoError(t, f.admin.SetMaintenance(t.Context(), ids, time.Hour))
		keys := f.putKeys("photo", 50, 100)
		for _, node := range f.cluster.Volumes[:3] {
			require.NoError(t, node.Stop())
		}
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

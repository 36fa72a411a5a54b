package operations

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestDrainIsRefusedIfTheThirdRemainingVolumeIsFull(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4, ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-3" {
			config.CapacityBytes = 8 << 20
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Cluster.Volumes[3].Stop())
		var err error
		for index := 0; err == nil; index++ {
			_, err = f.Store.Put(t.Context(), harness.Bucket, fmt.Sprint(index), bytes.NewReader(make([]byte, 100_000)), nil)
		}
		require.ErrorIs(t, err, client.ErrUnavailable)
		f.Cluster.Volumes[3].Start()
		time.Sleep(5 * time.Second)

		id := f.GetVolumeReport(f.Cluster.Volumes[0]).ID
		require.ErrorContains(t, f.Admin.SetDraining(t.Context(), id, true), "would stop puts")
		preview, err := f.Admin.PreviewMaintenance(t.Context(), []protocol.VolumeID{id})
		require.NoError(t, err)
		require.False(t, preview.AcceptsPuts)
		require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(f.Cluster.Volumes[2]).ID, true))
	})
}

func TestDrainIsRefusedIfTheThirdRemainingVolumeIsNotWritable(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo", 10, 100)
		unlinked := f.Cluster.Volumes[3]
		require.NoError(t, unlinked.FS.RemoveAll(unlinked.DataDirectory))
		time.Sleep(time.Minute)
		require.True(t, f.GetVolumeReport(unlinked).IsLive)
		err := f.Admin.SetDraining(t.Context(), f.GetVolumeReport(f.Cluster.Volumes[0]).ID, true)
		require.ErrorContains(t, err, "would stop puts")
	})
}

func TestMaintenancePreviewCountsTheWitnessesWhileAVoterIsDown(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 9}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(20 * time.Second)
		var witnessIDs []protocol.VolumeID
		for _, volume := range f.GetReport().Volumes {
			if volume.IsWitness {
				witnessIDs = append(witnessIDs, volume.ID)
			}
		}
		for _, expected := range []bool{true, false} {
			preview, err := f.Admin.PreviewMaintenance(t.Context(), witnessIDs[:len(witnessIDs)/2+1])
			require.NoError(t, err)
			require.Equal(t, expected, preview.AcceptsPuts)
			_, followers := f.SplitCoordinators()
			require.NoError(t, followers[0].Stop())
		}
	})
}

func TestPutNeedsVolumeOutsideMaintenance(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		var ids []protocol.VolumeID
		for _, node := range f.Cluster.Volumes {
			ids = append(ids, f.GetVolumeReport(node).ID)
		}
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), ids, time.Hour))
		f.PutKeys("all-in-maintenance/", 1, 100)
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), ids[3:], 0))

		f.Cluster.Fabric.Isolate("volume-4")
		for range 2 { // The leader considers the isolated volume live at the first put, and down at the second.
			_, err := f.Store.Put(t.Context(), harness.Bucket, "refused", bytes.NewReader([]byte("content")), nil)
			require.ErrorContains(t, err, "0 volumes outside maintenance")
		}
		f.Cluster.Fabric.Reconnect("volume-4")
		require.NoError(t, f.Cluster.WaitUntilWritable(4))
		keys := f.PutKeys("photo/", 10, 100)
		harness.KillNodes(f.Cluster.Volumes[:3])
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestPutsAfterTheMaintenancePreviewStayReadable(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		var ids []protocol.VolumeID
		for _, node := range f.Cluster.Volumes[:3] {
			ids = append(ids, f.GetVolumeReport(node).ID)
		}
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), ids, time.Hour))
		keys := f.PutKeys("photo", 50, 100)
		for _, node := range f.Cluster.Volumes[:3] {
			require.NoError(t, node.Stop())
		}
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

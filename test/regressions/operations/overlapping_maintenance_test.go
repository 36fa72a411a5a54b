package operations

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRefusedMaintenanceKeepsAConcurrentOne(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo", 1, 100)
		volumes := f.GetReport().Volumes
		remote := operator.NewClient(f.Cluster.NewNetwork("remote"), f.Cluster.CoordinatorAddresses)
		defer remote.Close()
		_, err := remote.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		f.Cluster.Fabric.SetDelay("remote", f.Cluster.Coordinators[0].Name, 100*time.Millisecond)

		var command sync.WaitGroup
		command.Go(func() {
			_, err := remote.BeginMaintenance(t.Context(), volumes, time.Hour, false)
			assert.ErrorContains(t, err, "would have no readable replica")
		})
		time.Sleep(150 * time.Millisecond)
		_, err = f.Admin.BeginMaintenance(t.Context(), volumes[:1], time.Hour, false)
		command.Wait()
		require.NoError(t, err)
		require.NotZero(t, f.GetReport().Volumes[0].MaintenanceSeconds)
	})
}

func TestConcurrentMaintenancesLeaveEveryChunkReadable(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo", 1, 100)
		volumes := f.GetReport().Volumes
		errs := make([]error, len(volumes))
		var commands sync.WaitGroup
		for index := range volumes {
			commands.Go(func() {
				_, errs[index] = f.Admin.BeginMaintenance(t.Context(), volumes[index:][:1], time.Hour, false)
			})
		}
		commands.Wait()
		require.ErrorContains(t, errors.Join(errs...), "would have no readable replica")
		for index, volume := range f.GetReport().Volumes {
			require.Equal(t, errs[index] == nil, volume.MaintenanceSeconds > 0)
		}
	})
}

func TestOverlappingMaintenancesDoNotStopPutsAfterTheirPreviews(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		volumes := f.GetReport().Volumes
		for _, volume := range volumes[:2] {
			preview, err := f.Admin.PreviewMaintenance(t.Context(), []protocol.VolumeID{volume.ID})
			require.NoError(t, err)
			require.True(t, preview.AcceptsPuts)
		}
		_, err := f.Admin.BeginMaintenance(t.Context(), volumes[:1], time.Hour, true)
		require.NoError(t, err)
		_, err = f.Admin.BeginMaintenance(t.Context(), volumes[1:2], time.Hour, true)
		require.ErrorContains(t, err, "Puts would be refused")
		require.Zero(t, f.GetReport().Volumes[1].MaintenanceSeconds)
	})
}

func TestCopyFromBeforeAMaintenanceKeepsAReplicaOutsideIt(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		drained, destination := f.Cluster.Volumes[2], f.Cluster.Volumes[3]
		keys := f.PutKeysOnFirstVolumes(1, protocol.MaxChunkBytes)
		var volumes []health.VolumeReport
		for _, node := range listMaintainedVolumes(f) {
			volumes = append(volumes, f.GetVolumeReport(node))
		}
		f.Cluster.Fabric.SetImpairment(destination.Name, rpctest.Impairment{BytesPerSecond: 1 << 20})
		require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(drained).ID, true))
		time.Sleep(2 * time.Second)
		_, err := f.Admin.BeginMaintenance(t.Context(), volumes, time.Hour, false)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		harness.KillNodes(listMaintainedVolumes(f))
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

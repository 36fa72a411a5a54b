package regressions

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
)

func TestRefusedMaintenanceKeepsAConcurrentOne(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		f.putKeys("photo", 1, 100)
		volumes := f.getReport().Volumes
		remote := operator.NewClient(f.cluster.NewNetwork("remote"), f.cluster.CoordinatorAddresses)
		defer remote.Close()
		_, err := remote.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		f.cluster.Fabric.SetDelay("remote", f.cluster.Coordinators[0].Name, 100*time.Millisecond)

		var command sync.WaitGroup
		command.Go(func() {
			_, err := remote.BeginMaintenance(t.Context(), volumes, time.Hour, false)
			assert.ErrorContains(t, err, "would have no readable replica")
		})
		time.Sleep(150 * time.Millisecond)
		_, err = f.admin.BeginMaintenance(t.Context(), volumes[:1], time.Hour, false)
		command.Wait()
		require.NoError(t, err)
		require.NotZero(t, f.getReport().Volumes[0].MaintenanceSeconds)
	})
}

func TestConcurrentMaintenancesLeaveEveryChunkReadable(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		f.putKeys("photo", 1, 100)
		volumes := f.getReport().Volumes
		errs := make([]error, len(volumes))
		var commands sync.WaitGroup
		for index := range volumes {
			commands.Go(func() {
				_, errs[index] = f.admin.BeginMaintenance(t.Context(), volumes[index:][:1], time.Hour, false)
			})
		}
		commands.Wait()
		require.ErrorContains(t, errors.Join(errs...), "would have no readable replica")
		for index, volume := range f.getReport().Volumes {
			require.Equal(t, errs[index] == nil, volume.MaintenanceSeconds > 0)
		}
	})
}

func TestOverlappingMaintenancesDoNotStopPutsAfterTheirPreviews(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		volumes := f.getReport().Volumes
		for _, volume := range volumes[:2] {
			preview, err := f.admin.PreviewMaintenance(t.Context(), []protocol.VolumeID{volume.ID})
			require.NoError(t, err)
			require.True(t, preview.AcceptsPuts)
		}
		_, err := f.admin.BeginMaintenance(t.Context(), volumes[:1], time.Hour, true)
		require.NoError(t, err)
		_, err = f.admin.BeginMaintenance(t.Context(), volumes[1:2], time.Hour, true)
		require.ErrorContains(t, err, "Puts would be refused")
		require.Zero(t, f.getReport().Volumes[1].MaintenanceSeconds)
	})
}

func TestCopyFromBeforeAMaintenanceKeepsAReplicaOutsideIt(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		drained, destination := f.cluster.Volumes[2], f.cluster.Volumes[3]
		keys := f.putKeysOnFirstVolumes(1, protocol.MaxChunkBytes)
		var volumes []health.VolumeReport
		for _, node := range f.listMaintainedVolumes() {
			volumes = append(volumes, f.getVolumeReport(node))
		}
		f.cluster.Fabric.SetImpairment(destination.Name, rpctest.Impairment{BytesPerSecond: 1 << 20})
		require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(drained).ID, true))
		time.Sleep(2 * time.Second)
		_, err := f.admin.BeginMaintenance(t.Context(), volumes, time.Hour, false)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		killNodes(f.listMaintainedVolumes())
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

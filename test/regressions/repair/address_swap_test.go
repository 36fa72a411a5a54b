package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestDrainContinuesAfterTwoVolumesSwapAddresses(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		report := f.SwapAddressOfDrainingVolume()
		require.True(t, report.IsLive)
		require.Equal(t, health.StateDrained, report.State)
	})
}

func TestCancelledDrainOfLostVolumeDoesNotResume(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		draining, other := f.Cluster.Volumes[0], f.Cluster.Volumes[1]
		id := f.GetVolumeReport(draining).ID
		require.NoError(t, f.Admin.SetDraining(t.Context(), id, true))
		require.NoError(t, draining.Stop())
		require.NoError(t, other.Stop())
		draining.Address, other.Address = other.Address, draining.Address
		other.Start()
		time.Sleep(10 * time.Second)

		require.NoError(t, f.Admin.SetDraining(t.Context(), id, false))
		report, err := f.Admin.FindVolume(t.Context(), draining.Name, true)
		require.NoError(t, err)
		require.Equal(t, health.StateLost, report.State)
		draining.Start()
		time.Sleep(10 * time.Second)
		require.Equal(t, health.StateWritable, f.GetVolumeReport(draining).State)
	})
}

func TestReplacedDiskIsLostAfterCancelledDrain(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[0]
		id := f.GetVolumeReport(node).ID
		require.NoError(t, f.Admin.SetRepairRate(t.Context(), 1<<20))
		f.PutKeys("photo", 40, 1<<20)
		node.Kill()
		node.FS = disktest.New()
		node.Start()
		time.Sleep(time.Second)
		require.NoError(t, f.Cluster.WaitUntilWritable(5))

		require.NoError(t, f.Admin.SetDraining(t.Context(), id, true))
		volume, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodDrainVolume,
			&protocol.DrainVolumeRequest{VolumeId: id, Cancel: true})
		require.NoError(t, err)
		require.Equal(t, protocol.VolumeState_VOLUME_LOST, volume.State)
		require.False(t, volume.ResumesDrain)
	})
}

package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// swapAddressOfDrainingVolume returns the volume's report after the swap.
func (f *fixture) swapAddressOfDrainingVolume() health.VolumeReport {
	draining, other := f.cluster.Volumes[0], f.cluster.Volumes[1]
	require.NoError(f.t, f.admin.SetDraining(f.t.Context(), f.getVolumeReport(draining).ID, true))
	require.NoError(f.t, draining.Stop())
	require.NoError(f.t, other.Stop())
	draining.Address, other.Address = other.Address, draining.Address
	for _, node := range []*clustertest.Node{other, draining} {
		node.Start()
		time.Sleep(10 * time.Second)
	}
	return f.getVolumeReport(draining)
}

func TestDrainContinuesAfterTwoVolumesSwapAddresses(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}, func(t *testing.T, f *fixture) {
		report := f.swapAddressOfDrainingVolume()
		require.True(t, report.IsLive)
		require.Equal(t, health.StateDrained, report.State)
	})
}

func TestCancelledDrainOfLostVolumeDoesNotResume(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}, func(t *testing.T, f *fixture) {
		draining, other := f.cluster.Volumes[0], f.cluster.Volumes[1]
		id := f.getVolumeReport(draining).ID
		require.NoError(t, f.admin.SetDraining(t.Context(), id, true))
		require.NoError(t, draining.Stop())
		require.NoError(t, other.Stop())
		draining.Address, other.Address = other.Address, draining.Address
		other.Start()
		time.Sleep(10 * time.Second)

		require.NoError(t, f.admin.SetDraining(t.Context(), id, false))
		report, err := f.admin.FindVolume(t.Context(), draining.Name, true)
		require.NoError(t, err)
		require.Equal(t, health.StateLost, report.State)
		draining.Start()
		time.Sleep(10 * time.Second)
		require.Equal(t, health.StateWritable, f.getVolumeReport(draining).State)
	})
}

func TestReplacedDiskIsLostAfterCancelledDrain(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}, func(t *testing.T, f *fixture) {
		node := f.cluster.Volumes[0]
		id := f.getVolumeReport(node).ID
		require.NoError(t, f.admin.SetRepairRate(t.Context(), 1<<20))
		f.putKeys("photo", 40, 1<<20)
		node.Kill()
		node.FS = disktest.New()
		node.Start()
		time.Sleep(time.Second)
		require.NoError(t, f.cluster.WaitUntilWritable(5))

		require.NoError(t, f.admin.SetDraining(t.Context(), id, true))
		volume, err := routing.CallLeader(t.Context(), f.admin.Router, protocol.MethodDrainVolume,
			&protocol.DrainVolumeRequest{VolumeId: id, Cancel: true})
		require.NoError(t, err)
		require.Equal(t, protocol.VolumeState_VOLUME_LOST, volume.State)
		require.False(t, volume.ResumesDrain)
	})
}

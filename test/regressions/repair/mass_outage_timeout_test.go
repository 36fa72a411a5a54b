package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/regressions/harness"
)

const (
	volumesPerRack = 4
	// rackLostTimeout is that of harness.ConfigureRacks.
	rackLostTimeout = 10 * time.Second
)

func runWithThreeRacks(t *testing.T, test func(*testing.T, *harness.Fixture)) {
	harness.RunWithCluster(t, harness.ConfigureRacks(volumesPerRack, 1, 1, 1), test)
}

func TestLossOfRackAndVolumeIsRepairedAfterSixLostTimeouts(t *testing.T) {
	runWithThreeRacks(t, func(t *testing.T, f *harness.Fixture) {
		keys, failed := f.PutKeys("photo/", 100, 1000), f.Cluster.Volumes[:volumesPerRack+1]
		harness.KillNodes(failed)
		time.Sleep(5 * rackLostTimeout)
		require.True(t, f.GetReport().Repair.IsMassOutage)
		require.Equal(t, [4]uint64{2: 100}, countKeysByReplicasOutside(f, keys, failed))

		// The followers have measured the outage too, so an election does not restart the timeout.
		_, followers := f.SplitCoordinators()
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), followers[0].Address))
		time.Sleep(4 * rackLostTimeout)
		require.Equal(t, [4]uint64{3: 100}, countKeysByReplicasOutside(f, keys, failed))
		require.False(t, f.GetReport().Repair.IsMassOutage)

		f.StartVolumes(failed)
		time.Sleep(time.Minute)
		requireSeparated(f, keys)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestMassOutageLastsUntilItsRepairFits(t *testing.T) {
	runWithThreeRacks(t, func(t *testing.T, f *harness.Fixture) {
		keys, failed := f.PutKeys("photo/", 520, harness.ScaledPhotoBytes), f.Cluster.Volumes[:volumesPerRack+1]
		harness.KillNodes(failed)
		time.Sleep(20 * rackLostTimeout)
		require.True(t, f.GetReport().Repair.IsMassOutage)
		require.Equal(t, [4]uint64{2: 520}, countKeysByReplicasOutside(f, keys, failed))
		require.NoError(t, f.TryPut("new"))

		for _, key := range keys[200:] {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		}
		time.Sleep(20 * rackLostTimeout)
		require.Equal(t, [4]uint64{3: 200}, countKeysByReplicasOutside(f, keys[:200], failed))
	})
}

func TestMassOutageLastsWhileOneRackRemains(t *testing.T) {
	runWithThreeRacks(t, func(t *testing.T, f *harness.Fixture) {
		keys, failed := f.PutKeys("photo/", 20, 1000), f.Cluster.Volumes[volumesPerRack:]
		harness.KillNodes(failed)
		time.Sleep(20 * rackLostTimeout)
		require.True(t, f.GetReport().Repair.IsMassOutage)
		require.Equal(t, [4]uint64{2: 20}, countKeysByReplicasOutside(f, keys, failed))
	})
}

func TestVolumesThatFailDuringMaintenanceOfRackAreRepairedAlone(t *testing.T) {
	runWithThreeRacks(t, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 100, 1000)
		rack, failed := f.Cluster.Volumes[:volumesPerRack], f.Cluster.Volumes[volumesPerRack:][:2]
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), f.ListVolumeIDs(rack), time.Hour))
		unaffectedKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return countKeysByReplicasOutside(f, []string{key}, failed)[3] == 0
		})
		require.NotEmpty(t, unaffectedKeys)
		harness.KillNodes(slices.Concat(rack, failed))
		time.Sleep(10 * rackLostTimeout)
		require.Equal(t, [4]uint64{3: 100}, countKeysByReplicasOutside(f, keys, failed))
		require.Equal(t, [4]uint64{2: uint64(len(unaffectedKeys))}, countKeysByReplicasOutside(f, unaffectedKeys, rack))
	})
}

package regressions

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
)

// assignNewAddresses kills nodes, and gives each another address for its next start.
func assignNewAddresses(nodes []*clustertest.Node) {
	for index, node := range nodes {
		node.Kill()
		node.Address = fmt.Sprint("127.0.0.1:", 9000+index)
	}
}

func TestColdStartFindsWitnessesAtNewAddresses(t *testing.T) {
	for _, coordinatorCount := range []int{3, 2} {
		t.Run(fmt.Sprint(coordinatorCount, " coordinators return"), func(t *testing.T) {
			runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
				time.Sleep(5 * time.Second)
				keys := f.putKeys("photo/", 10, 1000)
				killNodes(f.cluster.Coordinators)
				assignNewAddresses(f.cluster.Volumes)
				startNodes(slices.Concat(f.cluster.Volumes, f.cluster.Coordinators[:coordinatorCount]))
				time.Sleep(20 * time.Second)
				require.Zero(t, f.countUnreadableKeys(append(keys, f.putKeys("later/", 3, 1000)...)))
			})
		})
	}
}

func TestClientFollowsRestoreOfVolumesWithNewAddresses(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		keys, runningClient := f.putKeys("photo/", 3, 1000), f.store
		path, _ := f.createBackup()
		f.restoreCoordinators(path)
		assignNewAddresses(f.cluster.Volumes)
		f.moveVolumes(f.cluster.Volumes...)
		f.store = runningClient
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestDuplicateAddressDoesNotDisplaceSilentVolume(t *testing.T) {
	var originalAddress string
	config := clustertest.Config{VolumeCount: 3, ConfigureVolume: func(config *volume.Config) {
		if config.Name == "volume-4" {
			config.AdvertiseAddress = originalAddress
		}
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		original := f.cluster.Volumes[0]
		originalAddress = original.Address
		f.cluster.AddVolume()
		time.Sleep(5 * time.Second)
		f.cluster.Fabric.Isolate(original.Name)
		time.Sleep(10 * time.Second)
		f.cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)

		require.Equal(t, health.StateWritable, f.getVolumeReport(original).State)
		require.Len(t, f.getReport().Volumes, 3)
	})
}

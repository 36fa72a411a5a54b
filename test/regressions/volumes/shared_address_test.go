package volumes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func requireUnreachableKeys(f *harness.Fixture, expectedCount int) {
	result, err := fsck.CheckCluster(f.T.Context(), f.Admin, fsck.Options{OnProgress: harness.IgnoreProgress})
	require.NoError(f.T, err)
	require.Zero(f.T, result.LostKeyCount)
	require.Equal(f.T, expectedCount, result.UnreachableKeyCount)
}

func TestFormerDiskOfAddressReplacesNoVolume(t *testing.T) {
	config := clustertest.Config{
		ConfigureCoordinator: func(config *coordinator.Config) { config.VolumeLostTimeout = 10 * time.Second },
	}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		nodes, disks := f.Cluster.Volumes[:3], []*disktest.FS{disktest.New(), disktest.New(), disktest.New()}
		swapDisks := func() {
			for index, node := range nodes {
				require.NoError(t, node.Stop())
				node.FS, disks[index] = disks[index], node.FS.(*disktest.FS)
			}
			for _, node := range nodes {
				node.Start()
			}
			time.Sleep(5 * time.Second)
		}
		f.RunWithoutVolumes(f.Cluster.Volumes[3:], func() {
			f.PutKeys("photo/", 5, 100)
			swapDisks()
			swapDisks()
		})
		for _, node := range nodes {
			require.NoError(t, node.Stop())
		}
		time.Sleep(30 * time.Second)
		requireUnreachableKeys(f.Fixture, 5)
	})
}

func TestRelocatedDiskReplacesNoVolume(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		f.RunWithoutVolumes(f.Cluster.Volumes[3:], func() { f.PutKeys("photo/", 5, 100) })
		for _, node := range f.Cluster.Volumes {
			require.NoError(t, node.Stop())
		}
		for index, node := range f.Cluster.Volumes[:3] {
			// The disk is newer than all others, and has first registered at another address.
			source := f.Cluster.Volumes[3+index]
			source.FS = disktest.New()
			source.Start()
			time.Sleep(3 * time.Second)
			require.NoError(t, source.Stop())
			node.FS, node.DataDirectory = source.FS, source.DataDirectory
			node.Start()
		}
		time.Sleep(10 * time.Second)
		requireUnreachableKeys(f.Fixture, 5)
	})
}

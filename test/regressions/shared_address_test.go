package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func (f *fixture) requireUnreachableKeys(expectedCount int) {
	result, err := fsck.CheckCluster(f.t.Context(), f.admin, fsck.Options{OnProgress: ignoreProgress})
	require.NoError(f.t, err)
	require.Zero(f.t, result.LostKeyCount)
	require.Equal(f.t, expectedCount, result.UnreachableKeyCount)
}

func TestFormerDiskOfAddressReplacesNoVolume(t *testing.T) {
	config := clustertest.Config{
		ConfigureCoordinator: func(config *coordinator.Config) { config.VolumeLostTimeout = 10 * time.Second },
	}
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		nodes, disks := f.cluster.Volumes[:3], []*disktest.FS{disktest.New(), disktest.New(), disktest.New()}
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
		f.runWithoutVolumes(f.cluster.Volumes[3:], func() {
			f.putKeys("photo/", 5, 100)
			swapDisks()
			swapDisks()
		})
		for _, node := range nodes {
			require.NoError(t, node.Stop())
		}
		time.Sleep(30 * time.Second)
		f.requireUnreachableKeys(5)
	})
}

func TestRelocatedDiskReplacesNoVolume(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		f.runWithoutVolumes(f.cluster.Volumes[3:], func() { f.putKeys("photo/", 5, 100) })
		for _, node := range f.cluster.Volumes {
			require.NoError(t, node.Stop())
		}
		for index, node := range f.cluster.Volumes[:3] {
			// The disk is newer than all others, and has first registered at another address.
			source := f.cluster.Volumes[3+index]
			source.FS = disktest.New()
			source.Start()
			time.Sleep(3 * time.Second)
			require.NoError(t, source.Stop())
			node.FS, node.DataDirectory = source.FS, source.DataDirectory
			node.Start()
		}
		time.Sleep(10 * time.Second)
		f.requireUnreachableKeys(5)
	})
}

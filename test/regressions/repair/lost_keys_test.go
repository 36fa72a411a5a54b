package repair

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The test replaces a disk, and then follows "All replicas of a key are lost" in docs/disaster-recovery.md.
func TestLostKeysListsKeysOfReplacedDisks(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 2000, 100)
		for _, node := range f.Cluster.Volumes[:3] {
			node.Kill()
		}
		for _, node := range f.Cluster.Volumes[:3] {
			node.FS = disktest.New()
			node.Start()
		}
		time.Sleep(2 * time.Minute)

		var output harness.LockedBuffer
		result, err := fsck.CheckCluster(t.Context(), f.Admin, fsck.Options{
			LostKeys: &output, OnProgress: func(string) {},
		})
		require.NoError(t, err)
		var problemKeys []string
		for _, problem := range result.Problems {
			problemKeys = append(problemKeys, problem.Key)
		}
		unreadableCount := f.CountUnreadableKeys(keys)
		t.Logf("unreadable keys %d, LostKeyCount %d, keys in the truncated problem list %d, status %q",
			unreadableCount, result.LostKeyCount, len(slices.Compact(slices.Sorted(slices.Values(problemKeys)))),
			f.GetReport().Problems)
		require.Equal(t, unreadableCount, strings.Count(output.Content.String(), "\n"), "lines of --lost-keys")
	})
}

func TestKeysOfSilentVolumesAreUnreachableNotLost(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 5, 100)
		f.Cluster.Volumes[0].Kill()
		time.Sleep(2 * protocol.DefaultVolumeLostTimeout)
		require.Equal(t, health.StateLost, f.GetVolumeReport(f.Cluster.Volumes[0]).State)
		for _, node := range f.Cluster.Volumes[1:] {
			node.Kill()
			node.FS = disktest.New()
			node.Start()
		}
		time.Sleep(time.Minute)
		result, err := fsck.CheckCluster(t.Context(), f.Admin, fsck.Options{OnProgress: harness.IgnoreProgress})
		require.NoError(t, err)
		require.Zero(t, result.LostKeyCount)
		require.Equal(t, len(keys), result.UnreachableKeyCount)
	})
}

func TestReadErrorsMakeNoKeyLost(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 50, 100)
		for _, node := range f.Cluster.Volumes {
			node.FS.(*disktest.FS).SetInjector(harness.FailSegmentReads)
		}
		var lost, unreachable harness.LockedBuffer
		options := fsck.Options{LostKeys: &lost, UnreachableKeys: &unreachable, OnProgress: harness.IgnoreProgress}
		// The second check consults the indexes, which now call every replica damaged.
		for _, options.IsDeep = range []bool{true, false} {
			result, err := fsck.CheckCluster(t.Context(), f.Admin, options)
			require.NoError(t, err)
			require.Equal(t, len(keys), result.UnreachableKeyCount)
			require.ErrorIs(t, result.GetError(), fsck.ErrContentUnreachable)
		}
		require.Empty(t, lost.Content.String())
		require.Equal(t, 2*len(keys), strings.Count(unreachable.Content.String(), "\n"))

		for _, node := range f.Cluster.Volumes {
			node.FS.(*disktest.FS).SetInjector(nil)
		}
		result, err := fsck.CheckCluster(t.Context(), f.Admin, options)
		require.NoError(t, err)
		require.Zero(t, result.UnreadableChunkCount)
	})
}

// The volumes rebuild their indexes without the records that they cannot read.
func TestReadErrorsDuringRecoveryMakeNoKeyLost(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 5, 100)
		for _, node := range f.Cluster.Volumes {
			require.NoError(t, node.Stop())
			require.NoError(t, node.FS.RemoveAll(filepath.Join(node.DataDirectory, volume.StoreDirectoryName, "index")))
			node.FS.(*disktest.FS).SetInjector(harness.FailSegmentReads)
			node.Start()
		}
		time.Sleep(time.Minute)
		result, err := fsck.CheckCluster(t.Context(), f.Admin, fsck.Options{OnProgress: harness.IgnoreProgress})
		require.NoError(t, err)
		require.Equal(t, fsck.ProblemReadError, result.Problems[0].Kind)
		require.Equal(t, len(keys), result.UnreachableKeyCount)
	})
}

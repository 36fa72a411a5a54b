package operations

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestFsckCallsNoReplacedDiskDown(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 5, 100)
		drainedID := f.GetVolumeReport(f.Cluster.Volumes[0]).ID
		for _, node := range f.Cluster.Volumes {
			node.Kill()
		}
		for _, node := range f.Cluster.Volumes {
			node.FS = disktest.New()
			node.Start()
		}
		time.Sleep(time.Minute)
		require.NoError(t, f.Admin.SetDraining(t.Context(), drainedID, true))
		result, err := fsck.CheckCluster(t.Context(), f.Admin, fsck.Options{OnProgress: harness.IgnoreProgress})
		require.NoError(t, err)
		require.Equal(t, len(keys), result.LostKeyCount)
		for _, problem := range result.Problems {
			require.Equal(t, fsck.ProblemReplaced, problem.Kind, problem.Detail)
		}
	})
}

func TestStatusNamesRetiredVolume(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 20, 100)
		node := f.Cluster.Volumes[0]
		node.Kill()
		node.FS = disktest.New()
		node.Start()
		time.Sleep(time.Minute)
		var text strings.Builder
		f.GetReport().WriteText(&text)
		require.Contains(t, text.String(), "zalstore volume remove")
	})
}

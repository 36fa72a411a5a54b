package volumes

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The only replica fails in its payload first. Before the volume has reported that, its footer is unreadable too.
func TestTransientReadErrorsOfPayloadAndThenFooterEraseNothing(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		keys, survivor := f.PutKeys("photo/", 1, 400_000), f.Cluster.Volumes[0]
		f.Cluster.Volumes[1].Kill()
		f.Cluster.Volumes[2].Kill()
		time.Sleep(time.Minute)

		fs, segmentPath := survivor.FS.(*disktest.FS), survivor.DataDirectory+"/chunks/0000000001.segment"
		require.NoError(t, fs.SetUnreadable(segmentPath, 100_000, true))
		report, err := fsck.InspectObject(t.Context(), f.Admin, harness.Bucket, keys[0])
		require.NoError(t, err)
		require.Equal(t, fsck.AvailabilityUnreachable, report.Availability)
		fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Read && strings.HasSuffix(operation.Path, ".segment") {
				return syscall.EIO
			}
			return nil
		})
		time.Sleep(4 * time.Minute)
		require.EqualValues(t, 1, f.GetReport().Repair.DamagedCount)

		fs.SetInjector(nil)
		require.NoError(t, fs.SetUnreadable(segmentPath, 100_000, false), "the segment was erased")
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

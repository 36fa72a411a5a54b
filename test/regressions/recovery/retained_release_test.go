package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func previewRelease(f *harness.RestoreFixture) *fsck.RetainedSummary {
	preview, err := f.GetRestoredCluster().PreviewRelease(f.T.Context())
	require.NoError(f.T, err)
	return preview
}

func releaseRetained(f *harness.RestoreFixture, preview *fsck.RetainedSummary, isForced bool) error {
	return fsck.ReleaseRetained(f.T.Context(), preview, isForced, harness.IgnoreProgress)
}

func TestReleaseWithoutVolumeNeedsForce(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.PutKeys("photo/", 10, 100)
		f.RestoreCoordinators(path)
		f.Cluster.Volumes[0].Kill()
		f.MoveVolumes(f.Cluster.Volumes[1:]...)
		deadID := f.GetVolumeReport(f.Cluster.Volumes[0]).ID
		require.NoError(t, f.Admin.SetDraining(t.Context(), deadID, true))

		require.ErrorContains(t, releaseRetained(f, previewRelease(f), false), "is down")
		require.NoError(t, releaseRetained(f, previewRelease(f), true))
		require.NoError(t, f.Admin.RemoveVolume(t.Context(), deadID))
	})
}

func TestReleaseIsRefusedWhileReadErrorsHideKeys(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.PutKeys("photo/", 1, 100)
		f.RestoreCluster(path)
		for _, node := range f.Cluster.Volumes {
			node.FS.(*disktest.FS).SetInjector(harness.FailSegmentReads)
		}
		require.ErrorContains(t, releaseRetained(f, previewRelease(f), false), "read errors hide the keys of 1 write")

		f.Cluster.Volumes[0].FS.(*disktest.FS).SetInjector(nil)
		time.Sleep(3 * time.Minute)
		entries, _ := f.RecoverWrites()
		require.Len(t, entries, 1)
		require.NoError(t, releaseRetained(f, previewRelease(f), false))
	})
}

func TestReleaseErasesContentDeletedAfterItsPreview(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 4, 4<<20) // The scrubber needs 8 s for each replica.
		path, _ := f.CreateBackup()
		f.RestoreCluster(path)
		contentBytes := f.GetReport().Usage.LiveBytes
		f.RecoverWrites()
		time.Sleep(2 * protocol.HeartbeatInterval)
		preview := previewRelease(f)
		receiptBytes := f.GetReport().Usage.LiveBytes - contentBytes
		for _, key := range keys {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		}
		time.Sleep(20 * time.Second)

		require.NoError(t, releaseRetained(f, preview, false))
		time.Sleep(protocol.HeartbeatInterval)
		require.Equal(t, receiptBytes, f.GetReport().Usage.LiveBytes)
	})
}

func TestReleaseKeepsOnlyReplicasOfCompletionRecord(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
		partVolumes, recordVolumes := f.Cluster.Volumes[:3], f.Cluster.Volumes[3:]
		upload, parts := f.CreateUpload("video"), make([]client.Part, 1)
		f.RunWithoutVolumes(recordVolumes, func() { parts[0] = f.PutPart(upload, 1, []byte("content")) })
		f.RunWithoutVolumes(partVolumes, func() {
			_, err := f.Store.CompleteUpload(t.Context(), upload, parts, nil)
			require.NoError(t, err)
		})
		path, _ := f.CreateBackup()
		f.EmptyVolumes(recordVolumes)
		f.RestoreCluster(path)
		require.ErrorContains(t, releaseRetained(f, previewRelease(f), false), "1 completion record")

		entries, _ := f.RecoverWrites()
		require.Empty(t, reinstate(f, entries["video"]...))
		require.NoError(t, releaseRetained(f, previewRelease(f), false))
		f.WaitUntilHealthy()
		f.RequireObject(harness.Bucket, "video", []byte("content"))
	})
}

func TestReleaseKeepsMovedReplicasUntilRepairHasReplacedThem(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
		var keys []string
		volumes := f.Cluster.Volumes
		f.RunWithoutVolumes(volumes[3:], func() { keys = f.PutKeys("photo/", 5, 100) })
		path, _ := f.CreateBackup()
		f.EmptyVolumes(volumes[:1])
		f.RestoreCoordinators(path)
		volumes[0].Kill() // Repair waits until it is lost.
		f.MoveVolumes(volumes[1:]...)
		for _, isForced := range []bool{true, false} {
			require.ErrorContains(t, releaseRetained(f, previewRelease(f), isForced), "5 keys with fewer than 3")
		}

		f.EmptyVolumes(volumes[:1])
		require.NoError(t, releaseRetained(f, previewRelease(f), true))
		harness.KillNodes(volumes[1:3])
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestReleaseThatFailsAfterErasingDoesNotDenyItsEffect(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.PutKeys("photo/", 1, 100)
		f.RestoreCluster(path)
		err := fsck.ReleaseRetained(t.Context(), previewRelease(f), true, func(message string) {
			if strings.HasPrefix(message, "waiting until") {
				f.Cluster.Volumes[0].Kill()
				time.Sleep(time.Second)
			}
		})
		require.ErrorContains(t, err, "repeat the command")
		require.NotEqual(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err), "this code promises that nothing was erased")
	})
}

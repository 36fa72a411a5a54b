package regressions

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
)

func (f *restoreFixture) previewRelease() *fsck.RetainedSummary {
	preview, err := f.getRestoredCluster().PreviewRelease(f.t.Context())
	require.NoError(f.t, err)
	return preview
}

func (f *restoreFixture) releaseRetained(preview *fsck.RetainedSummary, isForced bool) error {
	return fsck.ReleaseRetained(f.t.Context(), preview, isForced, ignoreProgress)
}

func TestReleaseWithoutVolumeNeedsForce(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.putKeys("photo/", 10, 100)
		f.restoreCoordinators(path)
		f.cluster.Volumes[0].Kill()
		f.moveVolumes(f.cluster.Volumes[1:]...)
		deadID := f.getVolumeReport(f.cluster.Volumes[0]).ID
		require.NoError(t, f.admin.SetDraining(t.Context(), deadID, true))

		require.ErrorContains(t, f.releaseRetained(f.previewRelease(), false), "is down")
		require.NoError(t, f.releaseRetained(f.previewRelease(), true))
		require.NoError(t, f.admin.RemoveVolume(t.Context(), deadID))
	})
}

func TestReleaseIsRefusedWhileReadErrorsHideKeys(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.putKeys("photo/", 1, 100)
		f.restoreCluster(path)
		for _, node := range f.cluster.Volumes {
			node.FS.(*disktest.FS).SetInjector(failSegmentReads)
		}
		require.ErrorContains(t, f.releaseRetained(f.previewRelease(), false), "read errors hide the keys of 1 write")

		f.cluster.Volumes[0].FS.(*disktest.FS).SetInjector(nil)
		time.Sleep(3 * time.Minute)
		entries, _ := f.recoverWrites()
		require.Len(t, entries, 1)
		require.NoError(t, f.releaseRetained(f.previewRelease(), false))
	})
}

func TestReleaseErasesContentDeletedAfterItsPreview(t *testing.T) {
	runWithRestorableCluster(t, shortGraceConfig, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 4, 4<<20) // The scrubber needs 8 s for each replica.
		path, _ := f.createBackup()
		f.restoreCluster(path)
		contentBytes := f.getReport().Usage.LiveBytes
		f.recoverWrites()
		time.Sleep(2 * protocol.HeartbeatInterval)
		preview := f.previewRelease()
		receiptBytes := f.getReport().Usage.LiveBytes - contentBytes
		for _, key := range keys {
			require.NoError(t, f.store.Delete(t.Context(), bucket, key, nil))
		}
		time.Sleep(20 * time.Second)

		require.NoError(t, f.releaseRetained(preview, false))
		time.Sleep(protocol.HeartbeatInterval)
		require.Equal(t, receiptBytes, f.getReport().Usage.LiveBytes)
	})
}

func TestReleaseKeepsOnlyReplicasOfCompletionRecord(t *testing.T) {
	runWithRestorableCluster(t, shortGraceConfig, func(t *testing.T, f *restoreFixture) {
		partVolumes, recordVolumes := f.cluster.Volumes[:3], f.cluster.Volumes[3:]
		upload, parts := f.createUpload("video"), make([]client.Part, 1)
		f.runWithoutVolumes(recordVolumes, func() { parts[0] = f.putPart(upload, 1, []byte("content")) })
		f.runWithoutVolumes(partVolumes, func() {
			_, err := f.store.CompleteUpload(t.Context(), upload, parts, nil)
			require.NoError(t, err)
		})
		path, _ := f.createBackup()
		f.emptyVolumes(recordVolumes)
		f.restoreCluster(path)
		require.ErrorContains(t, f.releaseRetained(f.previewRelease(), false), "1 completion record")

		entries, _ := f.recoverWrites()
		require.Empty(t, f.reinstate(entries["video"]...))
		require.NoError(t, f.releaseRetained(f.previewRelease(), false))
		f.waitUntilHealthy()
		f.requireObject(bucket, "video", []byte("content"))
	})
}

func TestReleaseKeepsMovedReplicasUntilRepairHasReplacedThem(t *testing.T) {
	runWithRestorableCluster(t, shortGraceConfig, func(t *testing.T, f *restoreFixture) {
		var keys []string
		volumes := f.cluster.Volumes
		f.runWithoutVolumes(volumes[3:], func() { keys = f.putKeys("photo/", 5, 100) })
		path, _ := f.createBackup()
		f.emptyVolumes(volumes[:1])
		f.restoreCoordinators(path)
		volumes[0].Kill() // Repair waits until it is lost.
		f.moveVolumes(volumes[1:]...)
		for _, isForced := range []bool{true, false} {
			require.ErrorContains(t, f.releaseRetained(f.previewRelease(), isForced), "5 keys with fewer than 3")
		}

		f.emptyVolumes(volumes[:1])
		require.NoError(t, f.releaseRetained(f.previewRelease(), true))
		killNodes(volumes[1:3])
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestReleaseThatFailsAfterErasingDoesNotDenyItsEffect(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.putKeys("photo/", 1, 100)
		f.restoreCluster(path)
		err := fsck.ReleaseRetained(t.Context(), f.previewRelease(), true, func(message string) {
			if strings.HasPrefix(message, "waiting until") {
				f.cluster.Volumes[0].Kill()
				time.Sleep(time.Second)
			}
		})
		require.ErrorContains(t, err, "repeat the command")
		require.NotEqual(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err), "this code promises that nothing was erased")
	})
}

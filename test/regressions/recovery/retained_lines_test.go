package recovery

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestReplicasInDeletionQueueAreRecovered(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		f.PutContent("photo", []byte("content"))
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "photo", nil))
		path, _ := f.CreateBackup()
		f.RestoreCluster(path)

		entries, summary := f.RecoverWrites()
		require.Len(t, entries["photo"], 1)
		f.RequireObject(summary.Bucket, entries["photo"][0].RecoveredKey, []byte("content"))
	})
}

func TestReinstatementOfMovedObjectKeepsItsTags(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
		sizes := map[string]int{
			"before-backup": protocol.MaxChunkBytes + 1, "after-recovery": protocol.MaxChunkBytes + 1, "photo": 100,
		}
		f.RunWithoutVolumes(f.Cluster.Volumes[3:], func() {
			for key, size := range sizes {
				options := &client.PutOptions{Tags: map[string]string{"state": "pending"}}
				_, err := f.Store.Put(t.Context(), harness.Bucket, key, bytes.NewReader(harness.GenerateContent(1, size)), options)
				require.NoError(t, err)
			}
		})
		expected := map[string]string{"state": "published"}
		require.NoError(t, f.Store.SetTags(t.Context(), harness.Bucket, "before-backup", expected))
		path, _ := f.CreateBackup()
		f.EmptyVolumes(f.Cluster.Volumes[:3])
		f.RestoreCluster(path)

		entries, _ := f.RecoverWrites()
		require.NoError(t, f.Store.SetTags(t.Context(), harness.Bucket, "after-recovery", expected))
		require.NoError(t, f.Store.SetTags(t.Context(), harness.Bucket, "photo", expected))
		for key, size := range sizes {
			require.Empty(t, reinstate(f, entries[key]...))
			info := f.RequireObject(harness.Bucket, key, harness.GenerateContent(1, size))
			require.Equal(t, expected, info.GetTags(), key)
		}
	})
}

func TestLaterWriteOfRestoredContentHasLine(t *testing.T) {
	for _, isVersioned := range []bool{false, true} {
		for _, lostDiskCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("versioned %t, %d lost disks", isVersioned, lostDiskCount), func(t *testing.T) {
				config := clustertest.Config{VolumeCount: 3}
				harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
					if isVersioned {
						require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
					}
					checkLaterWritesOfRestoredContent(f, lostDiskCount)
				})
			})
		}
	}
}

func checkLaterWritesOfRestoredContent(f *harness.RestoreFixture, lostDiskCount int) {
	video, headers := harness.GenerateContent(1, protocol.MaxChunkBytes+1), map[string]string{"content-type": "video/webm"}
	original := f.PutContent("photo", []byte("original"))
	f.PutContent("video", video)
	path, _ := f.CreateBackup()
	edit := f.PutContent("photo", []byte("edit"))
	f.PutContent("photo", []byte("original"))
	_, err := f.Store.Put(f.T.Context(), harness.Bucket, "video", bytes.NewReader(video),
		&client.PutOptions{Headers: headers})
	require.NoError(f.T, err)
	f.RestoreCoordinators(path)
	for _, node := range f.Cluster.Volumes[:lostDiskCount] {
		node.Kill()
		node.FS = disktest.New()
	}
	f.MoveVolumes(f.Cluster.Volumes...)

	entries, _ := f.RecoverWrites()
	var etags []string
	for _, entry := range entries["photo"] {
		etags = append(etags, entry.ETag)
	}
	require.ElementsMatch(f.T, []string{edit.ETag, original.ETag}, etags)
	require.Len(f.T, entries["video"], 1)
	require.Empty(f.T, reinstate(f, entries["video"]...))
	require.Equal(f.T, headers, f.RequireObject(harness.Bucket, "video", video).Headers)
}

func TestUploadIsRecoveredWithPartThatOnlyMetadataNames(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		partVolumes, recordVolumes := f.Cluster.Volumes[:3], f.Cluster.Volumes[3:]
		upload, parts := f.CreateUpload("video"), make([]client.Part, 1)
		f.RunWithoutVolumes(recordVolumes, func() { parts[0] = f.PutPart(upload, 1, []byte("content")) })
		path, _ := f.CreateBackup()
		f.RunWithoutVolumes(partVolumes[1:], func() {
			_, err := f.Store.CompleteUpload(t.Context(), upload, parts, nil)
			require.NoError(t, err)
		})
		f.RestoreCluster(path)
		endRetention(f, partVolumes)

		entries, summary := f.RecoverWrites()
		require.Equal(t, retained.StateRecovered, entries["video"][0].State)
		f.RequireObject(summary.Bucket, entries["video"][0].RecoveredKey, []byte("content"))
	})
}

// endRetention is a release that is interrupted before it sends a deletion.
func endRetention(f *harness.RestoreFixture, nodes []*clustertest.Node) {
	for _, node := range nodes {
		_, err := protocol.MethodEndRetention.Call(f.T.Context(), f.Admin.RPC.GetPeer(node.Address),
			&protocol.EndRetentionRequest{ClusterId: f.RestoredClusterID, VolumeId: f.GetVolumeReport(node).ID})
		require.NoError(f.T, err)
	}
}

func TestRefusedCompletionDoesNotEndRecovery(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		upload := f.CreateUpload("refused")
		parts := []client.Part{f.PutPart(upload, 1, []byte("too small")), f.PutPart(upload, 2, []byte("last"))}
		_, err := f.Store.CompleteUpload(t.Context(), upload, parts, nil)
		require.ErrorIs(t, err, client.ErrPartTooSmall)
		f.PutContent("video", harness.GenerateContent(1, protocol.MaxChunkBytes+1))
		f.RestoreCluster(path)

		entries, _ := f.RecoverWrites()
		require.Equal(t, retained.StateUnproven, entries["refused"][0].State)
		require.Equal(t, retained.StateRecovered, entries["video"][0].State)
	})
}

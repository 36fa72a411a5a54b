package regressions

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

var shortGraceConfig = clustertest.Config{
	ConfigureCoordinator: func(config *coordinator.Config) { config.DeletionGrace = time.Second },
}

// runWithoutVolumes calls run while nodes are stopped.
func (f *restoreFixture) runWithoutVolumes(nodes []*clustertest.Node, run func()) {
	for _, node := range nodes {
		require.NoError(f.t, node.Stop())
	}
	run()
	for _, node := range nodes {
		node.Start()
	}
	require.NoError(f.t, f.cluster.WaitUntilWritable(len(f.cluster.Volumes)))
}

// emptyVolumes drains nodes, and waits until they have freed their replicas. It needs shortGraceConfig.
func (f *restoreFixture) emptyVolumes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		require.NoError(f.t, f.admin.SetDraining(f.t.Context(), f.getVolumeReport(node).ID, true))
	}
	for _, node := range nodes {
		require.NoError(f.t, f.admin.WaitForDrain(f.t.Context(), f.getVolumeReport(node), ignoreProgress))
	}
	time.Sleep(10 * time.Second)
}

func TestReplicasInDeletionQueueAreRecovered(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		f.putContent("photo", []byte("content"))
		require.NoError(t, f.store.Delete(t.Context(), bucket, "photo", nil))
		path, _ := f.createBackup()
		f.restoreCluster(path)

		entries, summary := f.recoverWrites()
		require.Len(t, entries["photo"], 1)
		f.requireObject(summary.Bucket, entries["photo"][0].RecoveredKey, []byte("content"))
	})
}

func TestReinstatementOfMovedObjectKeepsItsTags(t *testing.T) {
	runWithRestorableCluster(t, shortGraceConfig, func(t *testing.T, f *restoreFixture) {
		sizes := map[string]int{
			"before-backup": protocol.MaxChunkBytes + 1, "after-recovery": protocol.MaxChunkBytes + 1, "photo": 100,
		}
		f.runWithoutVolumes(f.cluster.Volumes[3:], func() {
			for key, size := range sizes {
				options := &client.PutOptions{Tags: map[string]string{"state": "pending"}}
				_, err := f.store.Put(t.Context(), bucket, key, bytes.NewReader(generateContent(1, size)), options)
				require.NoError(t, err)
			}
		})
		expected := map[string]string{"state": "published"}
		require.NoError(t, f.store.SetTags(t.Context(), bucket, "before-backup", expected))
		path, _ := f.createBackup()
		f.emptyVolumes(f.cluster.Volumes[:3])
		f.restoreCluster(path)

		entries, _ := f.recoverWrites()
		require.NoError(t, f.store.SetTags(t.Context(), bucket, "after-recovery", expected))
		require.NoError(t, f.store.SetTags(t.Context(), bucket, "photo", expected))
		for key, size := range sizes {
			require.Empty(t, f.reinstate(entries[key]...))
			info := f.requireObject(bucket, key, generateContent(1, size))
			require.Equal(t, expected, info.GetTags(), key)
		}
	})
}

func TestLaterWriteOfRestoredContentHasLine(t *testing.T) {
	for _, isVersioned := range []bool{false, true} {
		for _, lostDiskCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("versioned %t, %d lost disks", isVersioned, lostDiskCount), func(t *testing.T) {
				runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
					if isVersioned {
						require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
					}
					f.checkLaterWritesOfRestoredContent(lostDiskCount)
				})
			})
		}
	}
}

func (f *restoreFixture) checkLaterWritesOfRestoredContent(lostDiskCount int) {
	video, headers := generateContent(1, protocol.MaxChunkBytes+1), map[string]string{"content-type": "video/webm"}
	original := f.putContent("photo", []byte("original"))
	f.putContent("video", video)
	path, _ := f.createBackup()
	edit := f.putContent("photo", []byte("edit"))
	f.putContent("photo", []byte("original"))
	_, err := f.store.Put(f.t.Context(), bucket, "video", bytes.NewReader(video), &client.PutOptions{Headers: headers})
	require.NoError(f.t, err)
	f.restoreCoordinators(path)
	for _, node := range f.cluster.Volumes[:lostDiskCount] {
		node.Kill()
		node.FS = disktest.New()
	}
	f.moveVolumes(f.cluster.Volumes...)

	entries, _ := f.recoverWrites()
	var etags []string
	for _, entry := range entries["photo"] {
		etags = append(etags, entry.ETag)
	}
	require.ElementsMatch(f.t, []string{edit.ETag, original.ETag}, etags)
	require.Len(f.t, entries["video"], 1)
	require.Empty(f.t, f.reinstate(entries["video"]...))
	require.Equal(f.t, headers, f.requireObject(bucket, "video", video).Headers)
}

func TestUploadIsRecoveredWithPartThatOnlyMetadataNames(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		partVolumes, recordVolumes := f.cluster.Volumes[:3], f.cluster.Volumes[3:]
		upload, parts := f.createUpload("video"), make([]client.Part, 1)
		f.runWithoutVolumes(recordVolumes, func() { parts[0] = f.putPart(upload, 1, []byte("content")) })
		path, _ := f.createBackup()
		f.runWithoutVolumes(partVolumes[1:], func() {
			_, err := f.store.CompleteUpload(t.Context(), upload, parts, nil)
			require.NoError(t, err)
		})
		f.restoreCluster(path)
		f.endRetention(partVolumes)

		entries, summary := f.recoverWrites()
		require.Equal(t, retained.StateRecovered, entries["video"][0].State)
		f.requireObject(summary.Bucket, entries["video"][0].RecoveredKey, []byte("content"))
	})
}

// endRetention is a release that is interrupted before it sends a deletion.
func (f *restoreFixture) endRetention(nodes []*clustertest.Node) {
	for _, node := range nodes {
		_, err := protocol.MethodEndRetention.Call(f.t.Context(), f.admin.RPC.GetPeer(node.Address),
			&protocol.EndRetentionRequest{ClusterId: f.restoredClusterID, VolumeId: f.getVolumeReport(node).ID})
		require.NoError(f.t, err)
	}
}

func TestRefusedCompletionDoesNotEndRecovery(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		upload := f.createUpload("refused")
		parts := []client.Part{f.putPart(upload, 1, []byte("too small")), f.putPart(upload, 2, []byte("last"))}
		_, err := f.store.CompleteUpload(t.Context(), upload, parts, nil)
		require.ErrorIs(t, err, client.ErrPartTooSmall)
		f.putContent("video", generateContent(1, protocol.MaxChunkBytes+1))
		f.restoreCluster(path)

		entries, _ := f.recoverWrites()
		require.Equal(t, retained.StateUnproven, entries["refused"][0].State)
		require.Equal(t, retained.StateRecovered, entries["video"][0].State)
	})
}

package regressions

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

var videoHeaders = map[string]string{"content-type": "video/mp4"}

func (f *restoreFixture) getRestoredCluster() retained.Cluster {
	return retained.Cluster{Admin: f.admin, Store: f.store, OnProgress: ignoreProgress}
}

// recoverWrites returns the entries by key, in the order of their transactions if they have one chunk.
func (f *restoreFixture) recoverWrites(expected ...retained.Entry) (map[string][]retained.Entry, *retained.Summary) {
	entries := map[string][]retained.Entry{}
	summary, err := f.getRestoredCluster().Recover(f.t.Context(), expected, func(entry retained.Entry) error {
		entries[entry.Key] = append(entries[entry.Key], entry)
		slices.SortFunc(entries[entry.Key],
			func(a, b retained.Entry) int { return strings.Compare(a.Transaction, b.Transaction) })
		return nil
	})
	require.NoError(f.t, err)
	return entries, summary
}

func (f *restoreFixture) reinstate(entries ...retained.Entry) (refusals []error) {
	return f.runReinstatement(entries, false)
}

func (f *restoreFixture) runReinstatement(entries []retained.Entry, isForced bool) (refusals []error) {
	plan, err := retained.NewReinstatement(entries)
	require.NoError(f.t, err)
	plan.IsForced = isForced
	movedCount, err := f.getRestoredCluster().Reinstate(f.t.Context(), plan,
		func(err error) { refusals = append(refusals, err) })
	require.NoError(f.t, err)
	require.Equal(f.t, plan.ObjectCount, movedCount+len(refusals))
	return refusals
}

func (f *restoreFixture) putContent(key string, content []byte) client.ObjectInfo {
	info, err := f.store.Put(f.t.Context(), bucket, key, bytes.NewReader(content), &client.PutOptions{
		Headers: videoHeaders,
	})
	require.NoError(f.t, err)
	return info
}

func (f *restoreFixture) createUpload(key string) client.Upload {
	upload, err := f.store.CreateUpload(f.t.Context(), bucket, key, &client.UploadOptions{Headers: videoHeaders})
	require.NoError(f.t, err)
	return upload
}

func (f *restoreFixture) requireObject(bucketName, key string, expected []byte) client.ObjectInfo {
	object, err := f.store.Get(f.t.Context(), bucketName, key, nil)
	require.NoError(f.t, err)
	defer object.Close()
	actual, err := io.ReadAll(object)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, actual), "%s has %d bytes, expected %d", key, len(actual), len(expected))
	return object.ObjectInfo
}

func (f *restoreFixture) requireAbsent(key string) {
	_, err := f.store.Head(f.t.Context(), bucket, key)
	require.ErrorIs(f.t, err, client.ErrKeyNotFound)
}

// uploadAcrossBackup uploads a video whose first part is in the backup, and leaves another upload unfinished.
func (f *restoreFixture) uploadAcrossBackup() (backupPath string, content []byte, info client.ObjectInfo) {
	const partBytes = client.MinPartBytes
	content = generateContent(1, 2*partBytes+100)
	upload := f.createUpload("video")
	parts := []client.Part{f.putPart(upload, 1, content[:partBytes])}
	backupPath, _ = f.createBackup()
	f.putPart(upload, 4, []byte("an earlier attempt"))
	parts = append(parts, f.putPart(upload, 4, content[partBytes:2*partBytes]),
		f.putPart(upload, 9, content[2*partBytes:]))
	info, err := f.store.CompleteUpload(f.t.Context(), upload, parts, nil)
	require.NoError(f.t, err)
	f.putPart(f.createUpload("unfinished"), 1, []byte("the first part of many"))
	return backupPath, content, info
}

func TestUploadThatSpansBackupIsRecoveredWhole(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		f.putContent("older", generateContent(3, protocol.MaxChunkBytes+1))
		path, content, info := f.uploadAcrossBackup()
		largeContent := generateContent(2, protocol.MaxChunkBytes+1)
		largeInfo := f.putContent("large", largeContent)
		f.restoreCluster(path)

		entries, summary := f.recoverWrites()
		require.Len(t, entries, 3)
		require.Equal(t, retained.StateUnproven, entries["unfinished"][0].State)
		require.ErrorContains(t, summary.GetError(), "1 write was not recovered")
		f.requireObject(summary.Bucket, entries["video"][0].RecoveredKey, content)
		f.requireAbsent("video")

		require.Empty(t, f.reinstate(entries["video"][0], entries["large"][0]))
		for etag, actual := range map[string]client.ObjectInfo{
			info.ETag:      f.requireObject(bucket, "video", content),
			largeInfo.ETag: f.requireObject(bucket, "large", largeContent),
		} {
			require.Equal(t, etag, actual.ETag)
			require.Equal(t, videoHeaders, actual.Headers)
		}
		entries, _ = f.recoverWrites()
		require.Len(t, entries, 1, "the keys serve the others now")
	})
}

func TestUploadWithoutRecordIsRecoveredOnlyWithItsETag(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		path, content, info := f.uploadAcrossBackup()
		largeContent := generateContent(2, protocol.MaxChunkBytes+1)
		largeInfo := f.putContent("large", largeContent)
		f.restoreCluster(path)

		entries, summary := f.recoverWrites()
		require.Equal(t, retained.StateUnproven, entries["video"][0].State)
		require.Zero(t, summary.RecoveredCount)

		entries, summary = f.recoverWrites(
			retained.Entry{Bucket: bucket, Key: "video", ETag: info.ETag},
			retained.Entry{Bucket: bucket, Key: "large", ETag: largeInfo.ETag},
			retained.Entry{Bucket: bucket, Key: "unfinished", ETag: info.ETag})
		require.Equal(t, retained.StateIncomplete, entries["unfinished"][0].State)
		require.Equal(t, info.ETag, f.requireObject(summary.Bucket, entries["video"][0].RecoveredKey, content).ETag)
		f.requireObject(summary.Bucket, entries["large"][0].RecoveredKey, largeContent)
	})
}

func TestUploadThatLacksPartIsReportedAndRecoveredOnceItsVolumesReturn(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		content, upload := generateContent(1, client.MinPartBytes+1), f.createUpload("video")
		putPartWithout := func(absentNodes []*clustertest.Node, number int, content []byte) client.Part {
			for _, node := range f.cluster.Volumes {
				_ = node.Stop()
				if !slices.Contains(absentNodes, node) {
					node.Start()
				}
			}
			require.NoError(t, f.cluster.WaitUntilWritable(3))
			return f.putPart(upload, number, content)
		}
		firstVolumes, lastVolumes := f.cluster.Volumes[:3], f.cluster.Volumes[3:]
		parts := []client.Part{putPartWithout(lastVolumes, 1, content[:client.MinPartBytes])}
		parts = append(parts, putPartWithout(firstVolumes[1:], 2, content[client.MinPartBytes:]))
		_, err := f.store.CompleteUpload(t.Context(), upload, parts, nil)
		require.NoError(t, err)
		firstVolumes[1].Start()
		firstVolumes[2].Start()
		time.Sleep(10 * time.Second)

		f.restoreCoordinators(path)
		f.moveVolumes(lastVolumes...)
		entries, summary := f.recoverWrites()
		require.Equal(t, retained.StateIncomplete, entries["video"][0].State)
		require.Contains(t, entries["video"][0].Detail, "part 1 has 0")
		require.Len(t, summary.UnsearchedVolumes, 3)
		require.Zero(t, summary.RecoveredCount)

		f.moveVolumes(f.cluster.Volumes...)
		entries, summary = f.recoverWrites()
		require.NoError(t, summary.GetError())
		f.requireObject(summary.Bucket, entries["video"][0].RecoveredKey, content)
	})
}

func TestInterruptedRecoveryContinuesAndChangesNoKey(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		f.putKeys("older/", 10, 100)
		path, _ := f.createBackup()
		// Each volume has more than one page of replicas.
		keys := f.putKeys(strings.Repeat("é", protocol.MaxKeyBytes/2-2), 2100, 10)
		f.restoreCluster(path)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		visitCount := 0
		_, err := f.getRestoredCluster().Recover(ctx, nil, func(retained.Entry) error {
			if visitCount++; visitCount == 500 {
				cancel()
			}
			return nil
		})
		require.ErrorIs(t, err, context.Canceled)

		entries, summary := f.recoverWrites()
		require.NoError(t, summary.GetError())
		require.Equal(t, len(keys), summary.RecoveredCount)
		require.LessOrEqual(t, summary.CopiedCount, len(keys)-500)
		for index, key := range keys {
			f.requireObject(summary.Bucket, entries[key][0].RecoveredKey, generateContent(index, 10))
		}
		page, err := f.store.List(t.Context(), bucket, nil)
		require.NoError(t, err)
		require.Len(t, page.Objects, 10)
	})
}

func TestReinstatementUndoesNoLaterWrite(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		f.putContent("overwritten", []byte("in the backup"))
		path, _ := f.createBackup()
		for _, text := range []string{"second", "third"} {
			f.putContent("overwritten", []byte(text))
		}
		for _, key := range []string{"deleted", "rewritten", "deleted-again"} {
			f.putContent(key, []byte(key))
		}
		require.NoError(t, f.store.Delete(t.Context(), bucket, "deleted", nil))
		f.restoreCluster(path)
		entries, _ := f.recoverWrites()
		_, err := retained.NewReinstatement(entries["overwritten"])
		require.ErrorContains(t, err, "keep the version")

		f.putContent("rewritten", []byte("after the recovery"))
		list := []retained.Entry{entries["overwritten"][1], entries["rewritten"][0], entries["deleted-again"][0]}
		refusals := f.runReinstatement(list, true)
		require.Len(t, refusals, 1)
		require.ErrorIs(t, refusals[0], client.ErrPreconditionFailed)
		f.requireObject(bucket, "deleted-again", []byte("deleted-again"))

		require.NoError(t, f.store.Delete(t.Context(), bucket, "deleted-again", nil))
		require.Len(t, f.runReinstatement(list, true), 2)
		f.requireObject(bucket, "overwritten", []byte("third"))
		f.requireObject(bucket, "rewritten", []byte("after the recovery"))
		f.requireAbsent("deleted")
		f.requireAbsent("deleted-again")
	})
}

func TestObjectsThatMovedAfterBackupAreRecoveredOnlyIfUnreadable(t *testing.T) {
	for _, drainedCount := range []int{1, 3} {
		t.Run(fmt.Sprint(drainedCount, " replicas"), func(t *testing.T) {
			runAtEveryVersion(t, func(t *testing.T, f *restoreFixture) {
				contents := map[string][]byte{
					"photo": []byte("photo"), "video": generateContent(1, protocol.MaxChunkBytes+1),
				}
				for _, node := range f.cluster.Volumes[3:] {
					require.NoError(t, node.Stop())
				}
				for key, content := range contents {
					f.putContent(key, content)
				}
				for _, node := range f.cluster.Volumes[3:] {
					node.Start()
				}
				f.putContent("deleted", []byte("deleted"))
				path, _ := f.createBackup()
				require.NoError(t, f.store.Delete(t.Context(), bucket, "deleted", nil))
				for _, node := range f.cluster.Volumes[:drainedCount] {
					require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(node).ID, true))
					require.NoError(t, f.admin.WaitForDrain(t.Context(), f.getVolumeReport(node), ignoreProgress))
				}
				time.Sleep(12 * time.Minute) // The deletion grace.
				f.restoreCluster(path)

				var lost lockedBuffer
				result, err := fsck.CheckCluster(t.Context(), f.admin, fsck.Options{LostKeys: &lost, OnProgress: ignoreProgress})
				require.NoError(t, err)
				require.Equal(t, drainedCount/3*len(contents), result.RecoverableKeyCount)
				require.Equal(t, 1, result.LostKeyCount)
				require.Contains(t, lost.content.String(), `"key":"deleted"`)

				entries, summary := f.recoverWrites()
				require.NoError(t, summary.GetError())
				require.Len(t, entries, drainedCount/3*len(contents))
				require.Empty(t, f.reinstate(slices.Concat(entries["photo"], entries["video"])...))
				for key, content := range contents {
					require.Equal(t, videoHeaders, f.requireObject(bucket, key, content).Headers)
				}
			})
		})
	}
}

func TestUploadRightAfterRaiseHasCompletionRecord(t *testing.T) {
	runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.putKeys("photo", 1, 100) // The client caches version 0.
		require.NoError(t, f.admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
		f.putContent("large", generateContent(2, protocol.MaxChunkBytes+1))
		f.restoreCluster(path)

		entries, _ := f.recoverWrites()
		require.Equal(t, retained.StateRecovered, entries["large"][0].State)
	})
}

package recovery

import (
	"context"
	"fmt"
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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func reinstate(f *harness.RestoreFixture, entries ...retained.Entry) (refusals []error) {
	return runReinstatement(f, entries, false)
}

func runReinstatement(f *harness.RestoreFixture, entries []retained.Entry, isForced bool) (refusals []error) {
	plan, err := retained.NewReinstatement(entries)
	require.NoError(f.T, err)
	plan.IsForced = isForced
	movedCount, err := f.GetRestoredCluster().Reinstate(f.T.Context(), plan,
		func(err error) { refusals = append(refusals, err) })
	require.NoError(f.T, err)
	require.Equal(f.T, plan.ObjectCount, movedCount+len(refusals))
	return refusals
}

func requireAbsent(f *harness.RestoreFixture, key string) {
	_, err := f.Store.Head(f.T.Context(), harness.Bucket, key)
	require.ErrorIs(f.T, err, client.ErrKeyNotFound)
}

// uploadAcrossBackup uploads a video whose first part is in the backup, and leaves another upload unfinished.
func uploadAcrossBackup(f *harness.RestoreFixture) (backupPath string, content []byte, info client.ObjectInfo) {
	const partBytes = client.MinPartBytes
	content = harness.GenerateContent(1, 2*partBytes+100)
	upload := f.CreateUpload("video")
	parts := []client.Part{f.PutPart(upload, 1, content[:partBytes])}
	backupPath, _ = f.CreateBackup()
	f.PutPart(upload, 4, []byte("an earlier attempt"))
	parts = append(parts, f.PutPart(upload, 4, content[partBytes:2*partBytes]),
		f.PutPart(upload, 9, content[2*partBytes:]))
	info, err := f.Store.CompleteUpload(f.T.Context(), upload, parts, nil)
	require.NoError(f.T, err)
	f.PutPart(f.CreateUpload("unfinished"), 1, []byte("the first part of many"))
	return backupPath, content, info
}

func TestUploadThatSpansBackupIsRecoveredWhole(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		f.PutContent("older", harness.GenerateContent(3, protocol.MaxChunkBytes+1))
		path, content, info := uploadAcrossBackup(f)
		largeContent := harness.GenerateContent(2, protocol.MaxChunkBytes+1)
		largeInfo := f.PutContent("large", largeContent)
		f.RestoreCluster(path)

		entries, summary := f.RecoverWrites()
		require.Len(t, entries, 3)
		require.Equal(t, retained.StateUnproven, entries["unfinished"][0].State)
		require.ErrorContains(t, summary.GetError(), "1 write was not recovered")
		f.RequireObject(summary.Bucket, entries["video"][0].RecoveredKey, content)
		requireAbsent(f, "video")

		require.Empty(t, reinstate(f, entries["video"][0], entries["large"][0]))
		for etag, actual := range map[string]client.ObjectInfo{
			info.ETag:      f.RequireObject(harness.Bucket, "video", content),
			largeInfo.ETag: f.RequireObject(harness.Bucket, "large", largeContent),
		} {
			require.Equal(t, etag, actual.ETag)
			require.Equal(t, harness.VideoHeaders, actual.Headers)
		}
		entries, _ = f.RecoverWrites()
		require.Len(t, entries, 1, "the keys serve the others now")
	})
}

func TestUploadThatLacksPartIsReportedAndRecoveredOnceItsVolumesReturn(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		content, upload := harness.GenerateContent(1, client.MinPartBytes+1), f.CreateUpload("video")
		putPartWithout := func(absentNodes []*clustertest.Node, number int, content []byte) client.Part {
			for _, node := range f.Cluster.Volumes {
				_ = node.Stop()
				if !slices.Contains(absentNodes, node) {
					node.Start()
				}
			}
			require.NoError(t, f.Cluster.WaitUntilWritable(3))
			return f.PutPart(upload, number, content)
		}
		firstVolumes, lastVolumes := f.Cluster.Volumes[:3], f.Cluster.Volumes[3:]
		parts := []client.Part{putPartWithout(lastVolumes, 1, content[:client.MinPartBytes])}
		parts = append(parts, putPartWithout(firstVolumes[1:], 2, content[client.MinPartBytes:]))
		_, err := f.Store.CompleteUpload(t.Context(), upload, parts, nil)
		require.NoError(t, err)
		firstVolumes[1].Start()
		firstVolumes[2].Start()
		time.Sleep(10 * time.Second)

		f.RestoreCoordinators(path)
		f.MoveVolumes(lastVolumes...)
		entries, summary := f.RecoverWrites()
		require.Equal(t, retained.StateIncomplete, entries["video"][0].State)
		require.Contains(t, entries["video"][0].Detail, "part 1 has 0")
		require.Len(t, summary.UnsearchedVolumes, 3)
		require.Zero(t, summary.RecoveredCount)

		f.MoveVolumes(f.Cluster.Volumes...)
		entries, summary = f.RecoverWrites()
		require.NoError(t, summary.GetError())
		f.RequireObject(summary.Bucket, entries["video"][0].RecoveredKey, content)
	})
}

func TestInterruptedRecoveryContinuesAndChangesNoKey(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		f.PutKeys("older/", 10, 100)
		path, _ := f.CreateBackup()
		// Each volume has more than one page of replicas.
		keys := f.PutKeys(strings.Repeat("é", protocol.MaxKeyBytes/2-2), 2100, 10)
		f.RestoreCluster(path)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		visitCount := 0
		_, err := f.GetRestoredCluster().Recover(ctx, nil, func(retained.Entry) error {
			if visitCount++; visitCount == 500 {
				cancel()
			}
			return nil
		})
		require.ErrorIs(t, err, context.Canceled)

		entries, summary := f.RecoverWrites()
		require.NoError(t, summary.GetError())
		require.Equal(t, len(keys), summary.RecoveredCount)
		require.LessOrEqual(t, summary.CopiedCount, len(keys)-500)
		for index, key := range keys {
			f.RequireObject(summary.Bucket, entries[key][0].RecoveredKey, harness.GenerateContent(index, 10))
		}
		page, err := f.Store.List(t.Context(), harness.Bucket, nil)
		require.NoError(t, err)
		require.Len(t, page.Objects, 10)
	})
}

func TestReinstatementUndoesNoLaterWrite(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		f.PutContent("overwritten", []byte("in the backup"))
		path, _ := f.CreateBackup()
		for _, text := range []string{"second", "third"} {
			f.PutContent("overwritten", []byte(text))
		}
		for _, key := range []string{"deleted", "rewritten", "deleted-again"} {
			f.PutContent(key, []byte(key))
		}
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "deleted", nil))
		f.RestoreCluster(path)
		entries, _ := f.RecoverWrites()
		_, err := retained.NewReinstatement(entries["overwritten"])
		require.ErrorContains(t, err, "keep the version")

		f.PutContent("rewritten", []byte("after the recovery"))
		list := []retained.Entry{entries["overwritten"][1], entries["rewritten"][0], entries["deleted-again"][0]}
		refusals := runReinstatement(f, list, true)
		require.Len(t, refusals, 1)
		require.ErrorIs(t, refusals[0], client.ErrPreconditionFailed)
		f.RequireObject(harness.Bucket, "deleted-again", []byte("deleted-again"))

		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "deleted-again", nil))
		require.Len(t, runReinstatement(f, list, true), 2)
		f.RequireObject(harness.Bucket, "overwritten", []byte("third"))
		f.RequireObject(harness.Bucket, "rewritten", []byte("after the recovery"))
		requireAbsent(f, "deleted")
		requireAbsent(f, "deleted-again")
	})
}

func TestObjectsThatMovedAfterBackupAreRecoveredOnlyIfUnreadable(t *testing.T) {
	for _, drainedCount := range []int{1, 3} {
		t.Run(fmt.Sprint(drainedCount, " replicas"), func(t *testing.T) {
			runAtEveryVersion(t, func(t *testing.T, f *harness.RestoreFixture) {
				contents := map[string][]byte{
					"photo": []byte("photo"), "video": harness.GenerateContent(1, protocol.MaxChunkBytes+1),
				}
				for _, node := range f.Cluster.Volumes[3:] {
					require.NoError(t, node.Stop())
				}
				for key, content := range contents {
					f.PutContent(key, content)
				}
				for _, node := range f.Cluster.Volumes[3:] {
					node.Start()
				}
				f.PutContent("deleted", []byte("deleted"))
				path, _ := f.CreateBackup()
				require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "deleted", nil))
				for _, node := range f.Cluster.Volumes[:drainedCount] {
					require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(node).ID, true))
					require.NoError(t, f.Admin.WaitForDrain(t.Context(), f.GetVolumeReport(node), harness.IgnoreProgress))
				}
				time.Sleep(12 * time.Minute) // The deletion grace.
				f.RestoreCluster(path)

				var lost harness.LockedBuffer
				result, err := fsck.CheckCluster(t.Context(), f.Admin,
					fsck.Options{LostKeys: &lost, OnProgress: harness.IgnoreProgress})
				require.NoError(t, err)
				require.Equal(t, drainedCount/3*len(contents), result.RecoverableKeyCount)
				require.Equal(t, 1, result.LostKeyCount)
				require.Contains(t, lost.Content.String(), `"key":"deleted"`)

				entries, summary := f.RecoverWrites()
				require.NoError(t, summary.GetError())
				require.Len(t, entries, drainedCount/3*len(contents))
				require.Empty(t, reinstate(f, slices.Concat(entries["photo"], entries["video"])...))
				for key, content := range contents {
					require.Equal(t, harness.VideoHeaders, f.RequireObject(harness.Bucket, key, content).Headers)
				}
			})
		})
	}
}

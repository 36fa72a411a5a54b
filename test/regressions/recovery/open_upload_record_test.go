package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// restoreUploadWithErasedRecord returns an open upload whose failed completion's record was erased after the backup.
func restoreUploadWithErasedRecord(f *harness.RestoreFixture) (client.Upload, []client.Part) {
	upload := f.CreateUpload("video")
	parts := []client.Part{f.PutPart(upload, 1, []byte("first")), f.PutPart(upload, 2, []byte("second"))}
	_, err := f.Store.CompleteUpload(f.T.Context(), upload, parts, nil)
	require.Error(f.T, err)
	parts[0] = f.PutPart(upload, 1, harness.GenerateContent(1, client.MinPartBytes))
	path, _ := f.CreateBackup()
	_, err = f.Store.CompleteUpload(f.T.Context(), upload, parts, nil)
	require.NoError(f.T, err)
	time.Sleep(time.Minute)
	f.RestoreCluster(path)
	f.RecoverWrites()
	time.Sleep(time.Minute)
	require.EqualValues(f.T, 1, f.GetReport().Repair.Chunks.UnreadableCount)
	return upload, parts
}

func TestUploadWithUnreadableRecordCanBeCompleted(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		upload, parts := restoreUploadWithErasedRecord(f)
		_, err := f.Store.CompleteUpload(t.Context(), upload, parts, nil)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Zero(t, f.GetReport().Repair.Chunks.UnreadableCount)
		f.RequireObject(harness.Bucket, "video", append(harness.GenerateContent(1, client.MinPartBytes), "second"...))
	})
}

func TestUnreadableRecordOfOpenUploadIsReported(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		upload, _ := restoreUploadWithErasedRecord(f)
		result, err := fsck.CheckCluster(t.Context(), f.Admin, fsck.Options{OnProgress: harness.IgnoreProgress})
		require.NoError(t, err)
		require.Len(t, result.Problems, protocol.ReplicaCount)
		require.Equal(t, upload.ID, result.Problems[0].UploadID)
		require.Contains(t, result.Problems[0].Detail, "it is no content")
		require.Equal(t, 2, result.OpenPartCount)
		require.Zero(t, result.UnreadableChunkCount)
		require.NoError(t, previewRelease(f).CheckRelease(true))

		require.NoError(t, f.Store.AbortUpload(t.Context(), upload))
		time.Sleep(time.Minute)
		require.Zero(t, f.GetReport().Repair.Chunks.UnreadableCount)
	})
}

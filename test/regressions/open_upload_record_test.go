package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// restoreUploadWithErasedRecord returns an open upload whose failed completion's record was erased after the backup.
func (f *restoreFixture) restoreUploadWithErasedRecord() (client.Upload, []client.Part) {
	upload := f.createUpload("video")
	parts := []client.Part{f.putPart(upload, 1, []byte("first")), f.putPart(upload, 2, []byte("second"))}
	_, err := f.store.CompleteUpload(f.t.Context(), upload, parts, nil)
	require.Error(f.t, err)
	parts[0] = f.putPart(upload, 1, generateContent(1, client.MinPartBytes))
	path, _ := f.createBackup()
	_, err = f.store.CompleteUpload(f.t.Context(), upload, parts, nil)
	require.NoError(f.t, err)
	time.Sleep(time.Minute)
	f.restoreCluster(path)
	f.recoverWrites()
	time.Sleep(time.Minute)
	require.EqualValues(f.t, 1, f.getReport().Repair.Chunks.UnreadableCount)
	return upload, parts
}

func TestUploadWithUnreadableRecordCanBeCompleted(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		upload, parts := f.restoreUploadWithErasedRecord()
		_, err := f.store.CompleteUpload(t.Context(), upload, parts, nil)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Zero(t, f.getReport().Repair.Chunks.UnreadableCount)
		f.requireObject(bucket, "video", append(generateContent(1, client.MinPartBytes), "second"...))
	})
}

func TestUnreadableRecordOfOpenUploadIsReported(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		upload, _ := f.restoreUploadWithErasedRecord()
		result, err := fsck.CheckCluster(t.Context(), f.admin, fsck.Options{OnProgress: ignoreProgress})
		require.NoError(t, err)
		require.Len(t, result.Problems, protocol.ReplicaCount)
		require.Equal(t, upload.ID, result.Problems[0].UploadID)
		require.Contains(t, result.Problems[0].Detail, "it is no content")
		require.Equal(t, 2, result.OpenPartCount)
		require.Zero(t, result.UnreadableChunkCount)
		require.NoError(t, f.previewRelease().CheckRelease(true))

		require.NoError(t, f.store.AbortUpload(t.Context(), upload))
		time.Sleep(time.Minute)
		require.Zero(t, f.getReport().Repair.Chunks.UnreadableCount)
	})
}

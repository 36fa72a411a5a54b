package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// The volumes hold the same chunks as just after one of two concurrent completions has applied.
func TestEachCompletionRecordOfUploadIsRecovered(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		upload := f.createUpload("video")
		f.putContent("video", generateContent(1, 3))
		options := &client.CompleteOptions{Condition: client.Condition{IfAbsent: true}}
		for _, part := range []client.Part{f.putPart(upload, 1, []byte("a")), f.putPart(upload, 2, []byte("bc"))} {
			_, err := f.store.CompleteUpload(t.Context(), upload, []client.Part{part}, options)
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
		}
		f.restoreCluster(path)

		entries, _ := f.recoverWrites()
		var sizes []int64
		for _, entry := range entries["video"] {
			require.Equal(t, retained.StateRecovered, entry.State)
			sizes = append(sizes, entry.Size)
		}
		require.ElementsMatch(t, []int64{1, 2, 3}, sizes)
	})
}

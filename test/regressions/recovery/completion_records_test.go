package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The volumes hold the same chunks as just after one of two concurrent completions has applied.
func TestEachCompletionRecordOfUploadIsRecovered(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		upload := f.CreateUpload("video")
		f.PutContent("video", harness.GenerateContent(1, 3))
		options := &client.CompleteOptions{Condition: client.Condition{IfAbsent: true}}
		for _, part := range []client.Part{f.PutPart(upload, 1, []byte("a")), f.PutPart(upload, 2, []byte("bc"))} {
			_, err := f.Store.CompleteUpload(t.Context(), upload, []client.Part{part}, options)
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
		}
		f.RestoreCluster(path)

		entries, _ := f.RecoverWrites()
		var sizes []int64
		for _, entry := range entries["video"] {
			require.Equal(t, retained.StateRecovered, entry.State)
			sizes = append(sizes, entry.Size)
		}
		require.ElementsMatch(t, []int64{1, 2, 3}, sizes)
	})
}

package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestRestoreLeavesNoUnreadableRecordOfOpenUpload(t *testing.T) {
	const failure = "the erased record counts as an unreadable chunk"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A restore can leave an unreadable chunk that `fsck` does not name", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		upload := f.createUpload("video")
		parts := []client.Part{f.putPart(upload, 1, []byte("first")), f.putPart(upload, 2, []byte("second"))}
		_, err := f.store.CompleteUpload(t.Context(), upload, parts, nil)
		require.Error(t, err)
		parts[0] = f.putPart(upload, 1, generateContent(1, client.MinPartBytes))
		path, _ := f.createBackup()
		_, err = f.store.CompleteUpload(t.Context(), upload, parts, nil)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		f.restoreCluster(path)
		f.recoverWrites()
		time.Sleep(time.Minute)
		require.Zero(t, f.getReport().Repair.Chunks.UnreadableCount, failure)
	})
}

package chunkstore

import (
	"testing"
	"testing/synctest"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// The record's last batch has one run, but the earlier batches were not synced.
func TestRecordOfSeveralBatchesSurvivesPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store := openStoreWithOptions(t, Options{FS: fs, Directory: testDirectory})
		store.mustStage(1, protocol.MaxChunkBytes)
		openStore(t, fs.Crash(nil)).requireReplica(1, protocol.MaxChunkBytes)
	})
}

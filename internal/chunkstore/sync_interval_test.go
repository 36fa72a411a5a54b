package chunkstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestRecordsWaitForTheirSyncInterval(t *testing.T) {
	for name, load := range map[string]struct {
		idleTime, expectedWait time.Duration
		recordCount, size      int
		mayLastWait            bool
	}{
		"busy store":    {time.Millisecond, syncInterval - time.Millisecond, fullBatchRecordCount - 1, 100, true},
		"idle store":    {syncInterval, 0, 1, 100, true},
		"urgent record": {0, 0, 2, 100, false},
		"many records":  {0, 0, fullBatchRecordCount, 100, true},
		"many bytes":    {0, 0, 2, largeBudgetBytes / 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := openStoreWithOptions(t, Options{FS: disktest.New(), Directory: testDirectory})
				store.mustStage(100, 1)
				time.Sleep(load.idleTime)
				startTime, results := time.Now(), []<-chan error{}
				for id := range protocol.TransactionID(load.recordCount) {
					hints := StageHints{MayShareSync: load.mayLastWait || int(id) < load.recordCount-1}
					results = append(results, store.startStageWithHints(id+1, newPayload(id+1, load.size), hints))
				}
				for _, result := range results {
					require.NoError(t, <-result)
					require.Equal(t, load.expectedWait, time.Since(startTime))
				}
			})
		})
	}
}

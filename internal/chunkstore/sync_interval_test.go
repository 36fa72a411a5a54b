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
	const interval = 5 * time.Millisecond
	for name, load := range map[string]struct {
		idleTime, lastInterval, expectedWait time.Duration
		recordCount, size                    int
	}{
		"busy store":        {time.Millisecond, interval, interval - time.Millisecond, fullBatchRecordCount - 1, 100},
		"idle store":        {interval, interval, 0, 1, 100},
		"excessive hint":    {0, time.Hour, maxSyncInterval, 1, 100},
		"record without it": {0, 0, 0, 2, 100},
		"many records":      {0, interval, 0, fullBatchRecordCount, 100},
		"many bytes":        {0, interval, 0, 2, largeBudgetBytes / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := openStoreWithOptions(t, Options{FS: disktest.New(), Directory: testDirectory})
				store.mustStage(100, 1)
				time.Sleep(load.idleTime)
				startTime, results := time.Now(), []<-chan error{}
				for id := range protocol.TransactionID(load.recordCount) {
					hints := StageHints{SyncInterval: interval}
					if int(id) == load.recordCount-1 {
						hints.SyncInterval = load.lastInterval
					}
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

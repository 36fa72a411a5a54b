package chunkstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestGarbageAgeSurvivesRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		store := openStore(t, fs)
		store.stageTogether(listIDs(1, 240, 1), withSize(4096))
		store.Remove([]protocol.TransactionID{100})
		store.mustSync()
		removalTime := time.Now()
		for range 3 {
			fs = fs.Crash(nil)
			require.NoError(t, store.stop())
			time.Sleep(time.Hour)
			store = openStore(t, fs)
			require.InDelta(t, time.Since(removalTime), store.GetUsage().GarbageAge, float64(time.Minute))
		}
		time.Sleep(time.Minute)
		require.Zero(t, store.GetUsage().GarbageAge)
	})
}

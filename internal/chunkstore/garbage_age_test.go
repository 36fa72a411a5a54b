package chunkstore

import (
	"sync/atomic"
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

func TestStepOfTheWallClockDoesNotAgeGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, clockError := disktest.New(), new(atomic.Int64)
		options := Options{
			FS: fs, Directory: testDirectory, SegmentBytes: 1 << 20,
			GetWallTime: func() time.Time { return time.Now().Add(time.Duration(clockError.Load())) },
		}
		store := openStoreWithOptions(t, options)
		store.stageTogether(listIDs(1, 240, 1), withSize(4096))
		store.Remove([]protocol.TransactionID{100})
		time.Sleep(2 * time.Minute)
		clockError.Store(int64(24 * time.Hour))
		time.Sleep(2 * checkpointInterval)
		options.FS = fs.Crash(nil)
		require.NoError(t, store.stop())
		require.Equal(t, sharedPageDelay, openStoreWithOptions(t, options).GetUsage().GarbageAge)
	})
}

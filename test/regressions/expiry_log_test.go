package regressions

import (
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestExpiryWaitsUntilTheLogHasItsRecord(t *testing.T) {
	var isBlocked atomic.Bool
	var flushedKeyCount atomic.Int64
	log := &expiryLog{keys: map[string]bool{}}
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.RequestLogger = slog.New(slog.NewTextHandler(log, nil))
		config.WriteThroughLog = func(writeRecords func()) error {
			if isBlocked.Load() {
				return os.ErrDeadlineExceeded
			}
			writeRecords()
			flushedKeyCount.Store(int64(log.countKeys()))
			return nil
		}
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 3, 100)
		isBlocked.Store(true)
		f.setRules(client.LifecycleRule{ExpireOn: time.Now().Truncate(client.Day)})
		f.requireObjectCount(len(keys))
		isBlocked.Store(false)
		f.requireObjectCount(0)
		require.EqualValues(t, len(keys), flushedKeyCount.Load())
	})
}

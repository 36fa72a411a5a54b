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

func TestExpiryAdvancesBehindASlowLogReader(t *testing.T) {
	const recordDuration, timeout = 25 * time.Millisecond, 2 * time.Second
	log := &expiryLog{keys: map[string]bool{}}
	var recordCount atomic.Int64
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.RequestLogger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{
			ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
				if attribute.Value.String() == "delete begins" {
					recordCount.Add(1)
				}
				return attribute
			},
		}))
		config.WriteThroughLog = func(writeRecords func()) error {
			writeRecords()
			duration := time.Duration(recordCount.Swap(0)) * recordDuration
			if time.Sleep(min(duration, timeout)); duration > timeout {
				return os.ErrDeadlineExceeded
			}
			return nil
		}
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		f.putKeys("photo/", 200, 100)
		f.setRules(client.LifecycleRule{ExpireOn: time.Now().Truncate(client.Day)})
		time.Sleep(10 * time.Second)
		f.requireObjectCount(0)
	})
}

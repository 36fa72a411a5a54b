package clocks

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
	"github.com/zalvora/zalstore/test/regressions/harness"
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
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 3, 100)
		isBlocked.Store(true)
		f.SetRules(client.LifecycleRule{ExpireOn: time.Now().Truncate(client.Day)})
		f.RequireObjectCount(len(keys))
		isBlocked.Store(false)
		f.RequireObjectCount(0)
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
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 200, 100)
		f.SetRules(client.LifecycleRule{ExpireOn: time.Now().Truncate(client.Day)})
		time.Sleep(10 * time.Second)
		f.RequireObjectCount(0)
	})
}

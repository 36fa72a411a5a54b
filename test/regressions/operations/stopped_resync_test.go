package operations

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/mirror"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestResyncThatIsStoppedDuringAnOutageMustBeRepeated(t *testing.T) {
	const failure = "the next run has resumed although the destination lacks a key"
	statePath := filepath.Join(t.TempDir(), "state")
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 100)[0]
		require.NoError(t, f.Store.CreateBucket(t.Context(), "copy"))
		require.NoError(t, f.Store.EnableFeed(t.Context(), harness.Bucket, nil))
		config := mirror.Config{
			Source: f.Store, SourceBucket: harness.Bucket, StatePath: statePath, Concurrency: 1, IsOnce: true,
			Destination: mirror.NewClusterDestination(f.ConnectClient("copy", 0), "copy"), StatusInterval: time.Second,
			Logger: slog.New(slog.DiscardHandler), OnStatus: func(mirror.Status) {}, OnDifference: func(mirror.Difference) {},
		}
		require.NoError(t, mirror.Run(t.Context(), config))
		require.NoError(t, f.Store.Delete(t.Context(), "copy", key, nil))

		f.Cluster.Fabric.Isolate("copy")
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(20*time.Second, cancel).Stop()
		resync := config
		resync.Resyncs, resync.IsOnce = true, false
		require.NoError(t, mirror.Run(ctx, resync))
		f.Cluster.Fabric.Heal()
		require.ErrorIs(t, mirror.Run(t.Context(), config), mirror.ErrNeedsResync, failure)
	})
}

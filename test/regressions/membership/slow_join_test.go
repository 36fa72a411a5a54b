package membership

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestCoordinatorRejoinsUnderLoadBesideOneSlowLink(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{CoordinatorCount: 5}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		_, followers := f.SplitCoordinators()
		restarted, distant := followers[0], followers[1]
		restarted.Kill()
		f.Cluster.Fabric.SetDelay(restarted.Name, distant.Name, 100*time.Millisecond)
		f.Cluster.Fabric.SetDelay(distant.Name, restarted.Name, 100*time.Millisecond)

		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		var putCount atomic.Int64
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for ctx.Err() == nil {
				if _, err := f.Store.Put(ctx, harness.Bucket, "photo", strings.NewReader("content"), nil); err == nil {
					putCount.Add(1)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		putCount.Store(0)
		restarted.Start()
		time.Sleep(10 * time.Second)
		require.Greater(t, putCount.Load(), int64(100), "successful puts since the restart")
		require.True(t, f.GetRaftReport(restarted).HasJoined)
	})
}

package regressions

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestCoordinatorRejoinsUnderLoadBesideOneSlowLink(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 5}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		_, followers := f.splitCoordinators()
		restarted, distant := followers[0], followers[1]
		restarted.Kill()
		f.cluster.Fabric.SetDelay(restarted.Name, distant.Name, 100*time.Millisecond)
		f.cluster.Fabric.SetDelay(distant.Name, restarted.Name, 100*time.Millisecond)

		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for ctx.Err() == nil {
				_, _ = f.store.Put(ctx, bucket, "photo", strings.NewReader("content"), nil)
				time.Sleep(20 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		restarted.Start()
		time.Sleep(10 * time.Second)
		require.True(t, f.getRaftReport(restarted).HasJoined)
	})
}

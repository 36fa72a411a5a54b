package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// The retry of UpdateLifecycle reads its stored outcome with a commit that has no votes. The survivors' disks stall for
// 150 ms, which is below the leader's timeout, so the first attempt is still waiting for them when the retry arrives.
func TestRollbackOfWriteThatOnlyItsRetryHasAcknowledgedIsDetected(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		r := f.prepareRollback()
		f.putKeys("old/", 1, rollbackKeyBytes)
		updateLifecycle := func() error {
			ctx := client.WithIdempotencyToken(t.Context(), "token")
			return f.store.UpdateLifecycle(ctx, bucket, func(lifecycle *client.Lifecycle) error {
				lifecycle.Rules = append(lifecycle.Rules, client.LifecycleRule{ExpireAfter: 24 * time.Hour})
				return nil
			})
		}
		r.waitForHeartbeat()
		r.requireRollbackOfWriteIsDetected(func() {
			for _, node := range r.survivors {
				time.AfterFunc(150*time.Millisecond, node.FS.(*disktest.FS).Stall())
			}
			go func() { _ = updateLifecycle() }()
			time.Sleep(50 * time.Millisecond)
			require.NoError(t, updateLifecycle())
			r.crashSurvivors()
		})
	})
}

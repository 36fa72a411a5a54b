package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The retry of UpdateLifecycle reads its stored outcome with a commit that has no votes. The survivors' disks stall for
// 150 ms, which is below the leader's timeout, so the first attempt is still waiting for them when the retry arrives.
func TestRollbackOfWriteThatOnlyItsRetryHasAcknowledgedIsDetected(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		r := f.PrepareRollback()
		f.PutKeys("old/", 1, harness.RollbackKeyBytes)
		updateLifecycle := func() error {
			ctx := client.WithIdempotencyToken(t.Context(), "token")
			return f.Store.UpdateLifecycle(ctx, harness.Bucket, func(lifecycle *client.Lifecycle) error {
				lifecycle.Rules = append(lifecycle.Rules, client.LifecycleRule{ExpireAfter: 24 * time.Hour})
				return nil
			})
		}
		waitForHeartbeat(r)
		requireRollbackOfWriteIsDetected(r, func() {
			for _, node := range r.Survivors {
				time.AfterFunc(150*time.Millisecond, node.FS.(*disktest.FS).Stall())
			}
			go func() { _ = updateLifecycle() }()
			time.Sleep(50 * time.Millisecond)
			require.NoError(t, updateLifecycle())
			r.CrashSurvivors()
		})
	})
}

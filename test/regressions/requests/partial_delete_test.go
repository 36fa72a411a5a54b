package requests

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/transfer"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// 'zalstore rm --recursive' needs the count, or it would report the refusal of one key as a request without effect.
func TestInterruptedPrefixDeleteCountsWhatItDeleted(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		const keyCount, startedCount = 40, 10
		keys := f.PutKeys("photo/", keyCount, 0)
		deletedCount, err := transfer.DeletePrefix(t.Context(), f.Store, harness.Bucket, "photo/", func(count int) {
			if count == startedCount {
				time.Sleep(time.Second)
				for _, member := range f.Cluster.Coordinators {
					member.Kill()
				}
				synctest.Wait()
			}
		})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Equal(t, startedCount, deletedCount)

		for _, member := range f.Cluster.Coordinators {
			member.Start()
		}
		require.NoError(t, f.Cluster.WaitUntilWritable(len(f.Cluster.Volumes)))
		require.Equal(t, deletedCount, f.CountNotFoundKeys(keys))
	})
}

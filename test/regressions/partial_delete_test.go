package regressions

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/transfer"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// 'zalstore rm --recursive' needs the count, or it would report the refusal of one key as a request without effect.
func TestInterruptedPrefixDeleteCountsWhatItDeleted(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		const keyCount, startedCount = 40, 10
		keys := f.putKeys("photo/", keyCount, 0)
		deletedCount, err := transfer.DeletePrefix(t.Context(), f.store, bucket, "photo/", func(count int) {
			if count == startedCount {
				time.Sleep(time.Second)
				for _, member := range f.cluster.Coordinators {
					member.Kill()
				}
				synctest.Wait()
			}
		})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Equal(t, startedCount, deletedCount)

		for _, member := range f.cluster.Coordinators {
			member.Start()
		}
		require.NoError(t, f.cluster.WaitUntilWritable(len(f.cluster.Volumes)))
		require.Equal(t, deletedCount, f.countNotFoundKeys(keys))
	})
}

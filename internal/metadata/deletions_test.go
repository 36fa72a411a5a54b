package metadata

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
)

func TestDeletionQueueScanSkipsDeliveredEntries(t *testing.T) {
	const deliveredCount = 500
	f := newFixture(t, state.DefaultLimits)
	f.cacheBytes = DefaultCacheBytes // A large memtable keeps the tombstones.
	f.restart()
	volumeID := f.putObject("key").VolumeIds[0]
	for range deliveredCount {
		f.putObject("key")
	}
	due, err := f.ListDueDeletions(volumeID, math.MaxInt64, 0, deliveredCount)
	require.NoError(t, err)
	require.Len(t, due.TransactionIDs, deliveredCount)
	f.mustSucceed(f.apply(newDeletionsDone(volumeID, due.Cursor)))
	f.putObject("key")

	queues := f.getCounters(volumeID).Queues
	stepCount, err := readStore(f.Store, func(_ *database, r *reader) (int, error) {
		require.Len(t,
			r.scanDeletionQueues(volumeID, queues, math.MaxInt64, deliveredCount)[schema.QueueAfterGrace].IDs, 1)
		return r.iterator.Stats().ForwardStepCount[pebble.InternalIterCall], nil
	})
	require.NoError(t, err)
	require.Less(t, stepCount, 10)
}

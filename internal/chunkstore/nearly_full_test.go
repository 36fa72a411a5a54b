package chunkstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

const nearlyFullCapacityBytes = 64 << 20

// fillStore stages replicas of size until their payload is payloadPercent of the capacity.
func fillStore(t *testing.T, size, payloadPercent int) (*testStore, []protocol.TransactionID) {
	store := openStoreWithOptions(t, Options{
		FS: disktest.New(), Directory: testDirectory, CapacityBytes: nearlyFullCapacityBytes,
	})
	ids := listIDs(1, protocol.TransactionID(nearlyFullCapacityBytes/100*payloadPercent/size), 1)
	for batch := range slices.Chunk(ids, 100) {
		store.stageTogether(batch, withSize(size))
	}
	return store, ids
}

func TestNearlyFullStoreAcceptsOverwrites(t *testing.T) {
	for _, test := range []struct{ size, payloadPercent, overwriteCount, hourlyCount int }{
		{4096, 70, 11468, 11468}, {16384, 85, 3481, 3481},
		// A store of this size copies only 0.5 MB per second, which frees the space for about this rate.
		{4096, 85, 2000, 4642},
	} {
		t.Run(fmt.Sprintf("%d bytes at %d percent", test.size, test.payloadPercent), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, ids := fillStore(t, test.size, test.payloadPercent)
				random, hints := rand.New(rand.NewPCG(1, 2)), StageHints{FullnessLimit: protocol.PutFullnessLimit}
				refusalCount, interval := 0, time.Hour/time.Duration(test.hourlyCount)
				lastID := protocol.TransactionID(len(ids) + test.overwriteCount)
				for _, id := range listIDs(protocol.TransactionID(len(ids)+1), lastID, 1) {
					time.Sleep(interval)
					if err := <-store.startStageWithHints(id, newPayload(id, test.size), hints); err != nil {
						requireCode(t, protocol.Code_VOLUME_FULL, err)
						refusalCount++
						continue
					}
					index := random.IntN(len(ids))
					store.Remove(ids[index : index+1])
					ids[index] = id
				}
				t.Logf("%d of %d refused, %.1f bytes copied per byte overwritten", refusalCount, test.overwriteCount,
					testutil.ToFloat64(store.metrics.compactedBytes)/float64((test.overwriteCount-refusalCount)*test.size))
				require.Zero(t, refusalCount)
				for _, id := range ids {
					store.requireReplica(id, test.size)
				}
			})
		})
	}
}

// A copy would be padded to whole pages too, so the 6% of padding are no reason to compact.
func TestFullStoreDoesNotCompactPadding(t *testing.T) {
	const size = maxSmallPayloadBytes + 1
	synctest.Test(t, func(t *testing.T) {
		store, ids := fillStore(t, size, 80)
		nextID := protocol.TransactionID(len(ids) + 1)
		for store.tryStage(nextID, size) == nil {
			nextID++
		}
		store.Remove(ids[:1])
		time.Sleep(reclaimDeadline)
		require.Zero(t, testutil.ToFloat64(store.metrics.compactedBytes))
	})
}

func TestStoreCompactsEarlierWasteOnceItIsNearlyFull(t *testing.T) {
	const size = 4096
	synctest.Test(t, func(t *testing.T) {
		store, ids := fillStore(t, size, 70)
		store.Remove(listIDs(1, protocol.TransactionID(len(ids)), 7))
		time.Sleep(reclaimDeadline)
		require.Zero(t, testutil.ToFloat64(store.metrics.compactedBytes))

		for nextID := protocol.TransactionID(len(ids) + 1); store.tryStage(nextID, 1<<20) == nil; {
			nextID++
		}
		time.Sleep(reclaimDeadline)
		store.mustStage(protocol.TransactionID(2*len(ids)), 1<<20)
	})
}

package gateway

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestQueuedBulkDeletesShareOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share, startTime := newKeyShare(nil), time.Now()
		var deletes sync.WaitGroup
		for range maxConcurrencyPerKey {
			deletes.Go(func() {
				_, err := share.runDeletes(t.Context(), generateKeys(maxDeleteKeyCount), func(int) error {
					time.Sleep(protocol.UnavailableTimeout)
					return client.ErrUnavailable
				})
				assert.ErrorIs(t, err, client.ErrUnavailable)
			})
		}
		deletes.Wait()
		require.Less(t, time.Since(startTime), protocol.RefusalDeadline)
		_, err := share.runDeletes(t.Context(), generateKeys(1), func(int) error { return nil })
		require.NoError(t, err)
	})
}

func generateKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, strconv.Itoa(index))
	}
	return keys
}

// countConcurrentDeletes sends requestCount requests for keys, and returns the number of deletes that start before the
// first one ends, in total and for the first of keys.
func countConcurrentDeletes(t *testing.T, share *keyShare, requestCount int, keys []string) (total, ofFirstKey int) {
	var totalCount, firstKeyCount atomic.Int64
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			_, err := share.runDeletes(t.Context(), keys, func(index int) error {
				if totalCount.Add(1); keys[index] == keys[0] {
					firstKeyCount.Add(1)
				}
				time.Sleep(time.Millisecond)
				return nil
			})
			assert.NoError(t, err)
		})
	}
	synctest.Wait()
	total, ofFirstKey = int(totalCount.Load()), int(firstKeyCount.Load())
	requests.Wait()
	require.EqualValues(t, requestCount*len(keys), totalCount.Load())
	return total, ofFirstKey
}

func TestBulkDeletesHaveFullConcurrencyOnlyWithoutOtherAccessKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share, keys := newKeyShare(nil), generateKeys(maxDeleteKeyCount)
		count, _ := countConcurrentDeletes(t, share, 1, keys)
		require.Equal(t, maxDeleteKeyCount, count)
		count, _ = countConcurrentDeletes(t, share, maxConcurrencyPerKey, keys)
		require.Equal(t, maxBulkDeletesPerKey, count)

		controller := admission.NewController(admission.Signals{})
		for range 10 {
			for _, caller := range []*admission.Caller{&share.caller, new(admission.Caller)} {
				require.True(t, controller.Admit(admission.NewTicket(t.Context(), caller), admission.Read))
			}
			time.Sleep(50 * time.Millisecond)
		}
		count, _ = countConcurrentDeletes(t, share, maxConcurrencyPerKey, keys)
		require.Equal(t, 64, count)
	})
}

// The client refuses the 257th concurrent write of an object.
func TestBulkDeletesOfOneKeyStayBelowTheClientsLimit(t *testing.T) {
	for _, entryCount := range []int{1, 2, 8, 15, 16, 17, 64, maxDeleteKeyCount} {
		synctest.Test(t, func(t *testing.T) {
			_, count := countConcurrentDeletes(t, newKeyShare(nil), maxConcurrencyPerKey, make([]string, entryCount))
			require.LessOrEqual(t, count, 128, "%d entries", entryCount)
		})
	}
}

package txn

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// takeDelays applies the proposed commands and returns their maxDelay.
func (h *harness) takeDelays() (delays []time.Duration) {
	h.fakeMutex.Lock()
	for _, proposed := range h.proposed {
		delays = append(delays, proposed.maxDelay)
	}
	h.fakeMutex.Unlock()
	h.applyProposed()
	return delays
}

func TestWritesWaitOnlyForPutsThatAreStaging(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		first, second, third := h.beginPut("first", 0), h.beginPut("second", 0), h.beginPut("third", 0)
		h.commitPut(first)
		h.Mutate(newDelete("fourth"), ignoreOutcome)
		h.Abort(&protocol.Abort{TransactionId: second}, ignoreOutcome)
		h.commitPut(third)
		h.Mutate(newDelete("fifth"), ignoreOutcome)
		require.Equal(t, []time.Duration{2 * delayPerStagingPut, 2 * delayPerStagingPut, delayPerStagingPut, 0, 0},
			h.takeDelays())
	})
}

func TestWritesDoNotWaitForChunksOrDecidedPuts(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		chunk := newWrite("video", 1)
		chunk.Owner.UploadId = 1
		_, err := h.tryBegin(&protocol.BeginRequest{Write: chunk})
		require.NoError(t, err)
		h.ApplyDecisions([]state.Decision{{Prepare: &protocol.Prepare{TransactionId: h.beginPut("aborted", 0)}}})
		synctest.Wait()

		predecessor, successor := h.beginPut("key", 0), h.beginPut("key", 0)
		h.commitPut(successor)
		h.commitPut(predecessor)
		require.Equal(t, []time.Duration{0, 0}, h.takeDelays())
	})
}

func TestFullGroupIsProposedAtOnce(t *testing.T) {
	for _, load := range []struct{ inDoubtCount, volumeCount, expectedSize int }{
		{20, 6, minFullGroupSize}, {100, 6, 50}, {4000, 6, maxFullGroupSize}, {4000, 300, 600},
	} {
		t.Run(strconv.Itoa(load.expectedSize), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var group commitGroup
				addWrite := func() time.Duration { return group.addWrite(15, load.inDoubtCount, load.volumeCount) }
				addWrite()
				time.Sleep(maxGroupDelay)
				for range 2 {
					for range load.expectedSize - 1 {
						require.Equal(t, maxGroupDelay, addWrite())
					}
					require.Zero(t, addWrite())
				}
			})
		})
	}
}

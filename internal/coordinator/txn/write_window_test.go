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

func TestWriteWindowFollowsTheTransactionsInProgress(t *testing.T) {
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		var decisions []state.Decision
		for _, step := range []struct {
			transactionCount int
			expected         time.Duration
		}{{1, 0}, {95, 0}, {200, 2 * time.Millisecond}, {1000, protocol.MaxWriteWindow}} {
			for len(decisions) < step.transactionCount {
				id := h.beginPut(strconv.Itoa(len(decisions)), 0)
				decisions = append(decisions, state.Decision{Prepare: &protocol.Prepare{TransactionId: id}})
			}
			require.Equal(t, step.expected, h.GetWriteWindow(), "%d transactions", step.transactionCount)
		}
		h.ApplyDecisions(decisions)
		synctest.Wait()
		require.Zero(t, h.GetWriteWindow())
	})
}

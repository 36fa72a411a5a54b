package reconcile_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestMovesBackAndForthStoreNoOutcomeAgain(t *testing.T) {
	const failure = "moves without a write have added outcomes"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Moves back and forth become slower", Failure: failure})
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		require.NoError(t, f.cluster.AddCell(t, 1))
		var outcomeCount atomic.Int64
		f.setApplyHook(func(store *metadata.Store) {
			r := store.GetSlotTable().FindRange(slot.Count - 1)
			if store.GetCellState().Cell != 0 || r.GetPhase() != protocol.SlotPhase_SLOT_EXPORTING {
				return
			}
			if page, err := store.ListOutcomes(&protocol.ListOutcomesRequest{MoveId: r.MoveId}, 0); err == nil {
				outcomeCount.Store(int64(len(page.Outcomes)))
			}
		})
		var counts []int64
		for _, source := range []int{0, 1, 0} {
			require.NoError(t, f.moveSlots(t.Context(), source, 1-source))
			require.NoError(t, f.dropCopies(source))
			counts = append(counts, outcomeCount.Load())
		}
		require.Positive(t, counts[0])
		require.Equal(t, counts[0], counts[2], failure)
	})
}

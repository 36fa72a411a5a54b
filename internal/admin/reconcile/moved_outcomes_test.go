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

// countExportedOutcomes moves slots from cell 0 to each of destinations in turn. It returns the number of outcomes that
// the source of each move has for them.
func (f *fixture) countExportedOutcomes(destinations ...int) (counts []int64) {
	f.putKeys("before")
	for number := 1; number < len(f.cells); number++ {
		require.NoError(f.t, f.cluster.AddCell(f.t, number))
	}
	var outcomeCount atomic.Int64
	f.setApplyHook(func(store *metadata.Store) {
		if r := store.GetSlotTable().FindRange(slot.Count / 2); r.GetPhase() == protocol.SlotPhase_SLOT_EXPORTING {
			if page, err := store.ListOutcomes(&protocol.ListOutcomesRequest{MoveId: r.MoveId}, 0); err == nil {
				outcomeCount.Store(int64(len(page.Outcomes)))
			}
		}
	})
	source := 0
	for _, destination := range destinations {
		require.NoError(f.t, f.moveSlots(f.t.Context(), source, destination))
		require.NoError(f.t, f.dropCopies(source))
		counts, source = append(counts, outcomeCount.Swap(0)), destination
	}
	require.NotContains(f.t, counts, int64(0))
	return counts
}

func TestMovesBackAndForthStoreNoOutcomeAgain(t *testing.T) {
	const failure = "moves without a write have added outcomes"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Moves back and forth store outcomes again", Failure: failure})
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		counts := f.countExportedOutcomes(1, 0, 1)
		require.Equal(t, counts[0], counts[2], failure)
	})
}

func TestMoveCopiesOneRowOfEachOutcome(t *testing.T) {
	runWithSeparateCells(t, 3, func(t *testing.T, f *fixture) {
		counts := f.countExportedOutcomes(1, 0, 2, 0)
		require.Equal(t, counts[0], counts[3], "the outcomes of cell 2")
	})
}

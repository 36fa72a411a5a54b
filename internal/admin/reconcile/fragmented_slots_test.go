package reconcile_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/slot"
)

// Every second slot gives the longest encoding of a set.
func TestAlternatingSlotsAreDroppedAndReconciled(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		var slots slot.Set
		for number := range slot.NewFullSet().All() {
			if number%2 == 0 {
				slots.Add(number)
			}
		}
		require.NoError(t, cell.Move(t.Context(), f.cells[0].Client, f.cells[1].Client, slots, cell.MoveOptions{}))
		require.NoError(t, f.dropCopies(0))
		f.restoreBackup(1, f.createBackup(1))
		f.reconcileCells()
		f.requireIntact()
	})
}

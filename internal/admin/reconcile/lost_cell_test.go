package reconcile_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/slot"
)

func TestLostHomeCellIsLeftOutForGood(t *testing.T) {
	runWithCells(t, 3, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		require.NoError(t, f.moveSlots(t.Context(), 0, 2))
		options := reconcile.Options{LostCells: []uint32{0}}
		_, err := f.runReconcile(options)
		require.ErrorContains(t, err, "cell 0 is not lost")

		f.cluster.Cells[0].KillNodes()
		_, err = f.runReconcile(reconcile.Options{})
		require.ErrorContains(t, err, "every cell must answer")
		_, err = f.runReconcile(options)
		require.ErrorContains(t, err, "--force")
		options.IsForced = true
		plan, err := f.runReconcile(options)
		require.NoError(t, err)
		require.Equal(t, movedSlots.Complement().String(), plan.ForcedSlots)
		require.Equal(t, slot.Count/2, plan.Cells[0].OwnedSlotCount)

		for key := range f.expected {
			if !movedSlots.ContainsKey(bucket, key) {
				delete(f.expected, key)
			}
		}
		f.store = f.connectStore(2)
		require.NoError(t, f.store.CreateBucket(t.Context(), "later"))
		f.putKeys("after")
		require.Equal(t, f.expected, f.readKeys())

		require.NoError(t, f.cluster.Cells[0].RestartNodes())
		time.Sleep(3 * time.Second)
		require.True(t, f.getReport(0).State.IsSuspended)
		_, err = f.runReconcile(reconcile.Options{})
		require.ErrorIs(t, err, reconcile.ErrNothingToReconcile)
	})
}

func TestRetiredCellNeedsNoForceAndKeepsItsNumber(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		f.cluster.Cells[1].KillNodes()
		_, err := f.runReconcile(reconcile.Options{LostCells: []uint32{1}})
		require.NoError(t, err)
		require.NoError(t, f.store.CreateBucket(t.Context(), "later"))
		require.NoError(t, f.store.DeleteBucket(t.Context(), "later"))
		require.Equal(t, f.expected, f.readKeys())
		f.cluster.Cells[1] = f.cluster.StartSeparateCell(t)
		require.ErrorContains(t, f.cluster.AddCell(t, 1), "never reused")
	})
}

func TestRestoredCellProvesNothingAboutTheSlotsOfALostCell(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		path := f.createBackup(0)
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		f.cluster.Cells[1].KillNodes()
		f.restoreBackup(0, path)
		_, err := f.runReconcile(reconcile.Options{LostCells: []uint32{1}})
		require.ErrorContains(t, err, "--force")
	})
}

func TestRemainingCellIsRestoredWithItsFeed(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.cluster.Cells[1].KillNodes()
		_, err := f.runReconcile(reconcile.Options{LostCells: []uint32{1}})
		require.NoError(t, err)
		require.NoError(t, f.connectStore(0).EnableFeed(t.Context(), bucket, nil))
		f.putKeys("before")
		f.restoreBackup(0, f.createBackup(0))
		_, err = f.runReconcile(reconcile.Options{})
		require.NoError(t, err)
		require.Equal(t, f.expected, f.readKeys())
		f.cluster.StartSeparateCell(t)
		require.NoError(t, f.cluster.AddCell(t, 2))
	})
}

package reconcile_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

const staleVersionFailure = "Head returned the ETag of an overwritten version"

func TestPartitionedLostCellServesNoStaleVersion(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A running cell that is declared lost serves until it reaches another", Failure: staleVersionFailure,
	})
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		lost, remaining := f.cluster.Cells[0].Coordinators[0].Name, f.cluster.Cells[1].Coordinators[0].Name
		for _, host := range []string{remaining, "client", "operator"} {
			f.cluster.Fabric.Block(lost, host)
			f.cluster.Fabric.Block(host, lost)
		}
		_, err := f.runReconcile(reconcile.Options{LostCells: []uint32{0}, IsForced: true})
		require.NoError(t, err)
		f.store = f.connectStore(1)
		key := findKey("before1", false)
		expectedETag := f.overwriteKey(key)

		f.cluster.Fabric.Block("client", remaining)
		f.cluster.Fabric.Unblock("client", lost)
		f.cluster.Fabric.Unblock(lost, "client")
		f.requireCurrentOrUnavailable(f.connectStore(0), key, expectedETag)
	})
}

func TestForcedBackupWithoutACellListServesNoStaleVersion(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A backup from before `cell add` can be forced to serve all slots", Failure: staleVersionFailure,
	})
	runWithSeparateCells(t, 2, func(t *testing.T, f *fixture) {
		f.putKeys("before")
		earlyPath := f.createBackup(0)
		require.NoError(t, f.cluster.AddCell(t, 1))
		require.NoError(t, f.moveSlots(t.Context(), 0, 1))
		key := findKey("before1", true)
		expectedETag := f.overwriteKey(key)

		f.cluster.Cells[1].KillNodes()
		f.restoreOnEmptyDisks(earlyPath)
		f.connectClients()
		preview, err := f.getRestoredCell(0).PreviewRelease(t.Context())
		require.NoError(t, err)
		require.NoError(t, fsck.ReleaseRetained(t.Context(), preview, true, ignoreProgress))
		f.requireCurrentOrUnavailable(f.store, key, expectedETag)
	})
}

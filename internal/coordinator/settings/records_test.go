package settings_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// replaceCoordinator replaces the sole coordinator of cell, and returns the new one.
func (f *fixture) replaceCoordinator(cell int) *clustertest.Node {
	ctx, admin := f.t.Context(), f.admins[cell]
	previous, next := f.Cells.Cells[cell].Coordinators[0], f.Cells.Cells[cell].AddCoordinator()
	require.NoError(f.t, admin.AddCoordinator(ctx, next.Address, func(string) {}))
	require.NoError(f.t, admin.TransferLeadership(ctx, next.Address))
	require.NoError(f.t, admin.RemoveCoordinator(ctx, previous.Address))
	previous.Kill()
	return next
}

func TestCellLearnsTheCoordinatorsThatWereReplacedDuringItsOutage(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		home := f.Cells.Cells[0].Coordinators[0]
		home.Kill()
		next := f.replaceCoordinator(1)

		home.Start()
		time.Sleep(3 * pollDelay)
		require.Equal(t, []string{next.Address}, f.getReport(0).State.List.FindCell(1).CoordinatorAddresses)
		require.NoError(t, f.mutate(0, `create_bucket{bucket:"photos"}`))
	})
}

func TestCellsFindEachOtherAfterBothHaveReplacedTheirCoordinators(t *testing.T) {
	const failure = "cell 0 has outdated addresses of cell 1"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Two cells can lose each other's addresses", Failure: failure})
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		home := f.Cells.Cells[0].Coordinators[0]
		home.Kill()
		next := f.replaceCoordinator(1)
		next.Kill()
		home.Start()
		f.replaceCoordinator(0)

		next.Start()
		time.Sleep(3 * pollDelay)
		require.Equal(t, []string{next.Address}, f.getReport(0).State.List.FindCell(1).CoordinatorAddresses, failure)
	})
}

func TestReceivedRecordChangesNoClusterID(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		record := f.getReport(1).Record
		record.ClusterId++
		update := &protocol.Command_UpdateCellRecord{UpdateCellRecord: &protocol.UpdateCellRecord{Record: record}}
		_, err := routing.CallLeader(t.Context(), f.admins[0].Router, protocol.MethodApplyCellCommand,
			&protocol.Command{Operation: update})
		requireCode(t, protocol.Code_PRECONDITION_FAILED, err)
	})
}

package settings_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

func TestCellLearnsTheCoordinatorsThatWereReplacedDuringItsOutage(t *testing.T) {
	runWithCells(t, 2, func(t *testing.T, f *fixture) {
		ctx, home, admin := t.Context(), f.Cells.Cells[0].Coordinators[0], f.admins[1]
		previous, next := f.Cells.Cells[1].Coordinators[0], f.Cells.Cells[1].AddCoordinator()
		home.Kill()
		require.NoError(t, admin.AddCoordinator(ctx, next.Address, func(string) {}))
		require.NoError(t, admin.TransferLeadership(ctx, next.Address))
		require.NoError(t, admin.RemoveCoordinator(ctx, previous.Address))
		previous.Kill()

		home.Start()
		time.Sleep(3 * pollDelay)
		require.Equal(t, []string{next.Address}, f.getReport(0).State.List.FindCell(1).CoordinatorAddresses)
		require.NoError(t, f.mutate(0, `create_bucket{bucket:"photos"}`))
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

package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
)

// volumeFlagTimeout bounds the wait until the live volumes have recorded that there is a cell list.
const volumeFlagTimeout = 30 * time.Second

// AddCell makes the empty cluster added a cell without slots, and returns the new cell list. It can be repeated, also
// after it has succeeded. The caller must then back up the cells, because an earlier backup cannot be restored.
func AddCell(ctx context.Context, config Config, added manifest.Cell) (*protocol.CellList, error) {
	if added.Number < 1 || added.Number > protocol.MaxCellNumber {
		return nil, fmt.Errorf("cell number is %d, expected 1 to %d", added.Number, protocol.MaxCellNumber)
	}
	joining, err := connectConfiguredCell(config.Network, added)
	if err != nil {
		return nil, err
	}
	defer joining.admin.Close()
	config.reportProgress("contacting the cells")
	found, err := findCells(ctx, config, nil)
	defer found.close()
	if err = cmp.Or(err, joining.readReport(ctx)); err != nil {
		return nil, err
	}
	cells := found.cells
	isListed, err := checkAddition(found, joining)
	if err != nil {
		return nil, err
	}
	if !isListed {
		if index := slices.IndexFunc(cells, (*cell).isMoving); index >= 0 {
			return nil, fmt.Errorf("cell %d takes part in a move: let it finish, or run 'zalstore cell cancel'",
				cells[index].number)
		}
		if err := joinCluster(ctx, cells[0], joining); err != nil {
			return nil, err
		}
		cells = append(slices.Clone(cells), joining)
		slices.SortFunc(cells, func(left, right *cell) int { return cmp.Compare(left.number, right.number) })
	}
	if !isListed || slices.ContainsFunc(cells, (*cell).needsReconciliation) {
		config.reportProgress("copying the settings to cell %d", joining.number)
		if err := admitCell(ctx, cells, found.lostCells); err != nil {
			return nil, fmt.Errorf(
				"%w; no setting can change until the command or 'zalstore cell reconcile' succeeds", err)
		}
	}
	config.reportProgress("waiting until the volumes have recorded the cell list")
	err = visitCells(cells, func(c *cell) error { return cmp.Or(c.waitForVolumeFlags(ctx), c.readReport(ctx)) })
	return cells[0].report.GetState().GetList(), err
}

func (c *cell) isMoving() bool {
	return slices.ContainsFunc(c.report.SlotTable.GetRanges(), func(r *protocol.SlotRange) bool {
		return slices.Contains([]protocol.SlotPhase{
			protocol.SlotPhase_SLOT_EXPORTING, protocol.SlotPhase_SLOT_SEALED,
			protocol.SlotPhase_SLOT_IMPORTING, protocol.SlotPhase_SLOT_ACCEPTED,
		}, r.Phase)
	})
}

// checkAddition returns an error unless joining can be added, or has been.
func checkAddition(found *cluster, joining *cell) (isListed bool, _ error) {
	if slices.Contains(found.lostCells, joining.number) {
		return false, fmt.Errorf("cell %d has been lost, and its number is never reused", joining.number)
	}
	for _, c := range append(slices.Clone(found.cells), joining) {
		if version := c.report.ClusterVersion; version < protocol.ClusterVersion3 {
			return false, fmt.Errorf("cell %d has cluster version %d, expected %d: run 'zalstore cluster-version raise'",
				c.number, version, protocol.ClusterVersion3)
		}
	}
	for _, c := range found.cells {
		isSame := c.report.Record.ClusterId == joining.report.Record.ClusterId
		switch {
		case isSame != (c.number == joining.number):
			return false, fmt.Errorf("cell %d is cluster %016x, so cluster %016x cannot become cell %d",
				c.number, c.report.Record.ClusterId, joining.report.Record.ClusterId, joining.number)
		case c.report.State.IsSuspended && !c.isJoining():
			return false, c.report.State.CheckNotSuspended()
		}
		isListed = isListed || isSame
	}
	return isListed, nil
}

// joinCluster changes only the new cell, and only if it can then be added.
func joinCluster(ctx context.Context, home, joining *cell) error {
	if home.report.RootKeyHash == 0 {
		return errors.New("the cluster has no root key: run 'zalstore cluster-version raise'")
	}
	if joining.isUnusedCellOf(home) {
		return nil
	}
	record := joining.report.Record.CloneVT()
	record.Cell = joining.number
	join := &protocol.JoinCells{
		Record: record, RootKeyHash: home.report.RootKeyHash,
		EarliestUnixMs: home.report.EarliestUnixMs, LastPlaintextId: home.report.LastPlaintextId,
	}
	command := &protocol.Command{Operation: &protocol.Command_JoinCells{JoinCells: join}}
	if err := joining.applyCommand(ctx, command); err != nil {
		return err
	}
	return joining.readReport(ctx)
}

// isUnusedCellOf reports whether c has a cell list with home, and no rows of any slot. An interrupted addition leaves
// that state if it has resumed only c, even after a reconciliation of the other cells.
func (c *cell) isUnusedCellOf(home *cell) bool {
	state := c.report.State
	isPresent := func(phase protocol.SlotPhase) bool { return phase != protocol.SlotPhase_SLOT_ABSENT }
	return state.GetCell() == c.number && c.report.SlotTable.SelectSlots(isPresent).IsEmpty() &&
		state.GetList().FindCell(home.number).GetClusterId() == home.report.Record.ClusterId
}

// admitCell reconciles cells, of which none has lost anything.
func admitCell(ctx context.Context, cells []*cell, lostCells []uint32) error {
	if err := fenceCells(ctx, cells); err != nil {
		return err
	}
	owners, err := assignSlots(listReports(cells))
	if err != nil {
		return err
	}
	if !owners.incomplete.IsEmpty() {
		return fmt.Errorf("no cell has the slots %v: run 'zalstore cell reconcile'", owners.incomplete)
	}
	return resumeCells(ctx, cells, lostCells, owners, false)
}

// waitForVolumeFlags returns once every live volume of the cell would refuse metadata without a cell list.
func (c *cell) waitForVolumeFlags(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, volumeFlagTimeout)
	defer cancel()
	return operator.WaitUntil(ctx, func() error {
		status, err := c.admin.GetLeaderStatus(ctx)
		var addresses []string
		for _, volume := range status.GetVolumes() {
			if volume.IsLive {
				addresses = append(addresses, volume.Volume.Address)
			}
		}
		reports := quorum.GatherMemberships(ctx, c.admin.RPC, quorum.QueryTimeout, addresses)
		for _, address := range addresses {
			if !reports[address].GetMembership().GetHasCellList() {
				err = fmt.Errorf("volume %s of cell %d has not recorded the cell list", address, c.number)
			}
		}
		return err
	})
}

package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// Cell is the client of one cell.
type Cell struct {
	Number uint32
	*Client
}

// CellList holds every cell of a cluster, in ascending number. The first is the home cell.
type CellList []Cell

// ListCells waits until any cell has sent its cell list. If none does, it returns the seeds, whose calls then say why.
// The clients belong to c.
func (c *Cells) ListCells(ctx context.Context) (cells CellList) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_ = WaitUntil(ctx, func() error {
		current := c.cells.GetMap()
		if slices.ContainsFunc(current.Cells, func(cell routing.Cell[*Client]) bool { return cell.HasView }) {
			return nil
		}
		current.RequestViews()
		return errors.New("no cell has answered")
	})
	for _, cell := range c.cells.GetMap().Cells {
		cells = append(cells, Cell{Number: cell.Number, Client: cell.State})
	}
	return cells
}

// FindCell returns an error unless l has the cell with number.
func (l CellList) FindCell(number uint32) (Cell, error) {
	var numbers []uint32
	for _, cell := range l {
		if numbers = append(numbers, cell.Number); cell.Number == number {
			return cell, nil
		}
	}
	return Cell{}, fmt.Errorf("cell %d does not exist: the cluster has the cells %v", number, numbers)
}

// CallOwner returns the result of call for the cell that owns the key which call asks about. It begins with first, and
// follows the redirections.
func (l CellList) CallOwner(ctx context.Context, first *Client, call func(*Client) error) (err error) {
	if len(l) <= 1 {
		return call(first)
	}
	waitContext, cancel := context.WithTimeout(ctx, protocol.UnavailableTimeout)
	defer cancel()
	waitErr := WaitUntil(waitContext, func() error {
		var outageErr error
		remaining := slices.Clone(l)
		index := slices.IndexFunc(remaining, func(cell Cell) bool { return cell.Client == first })
		for len(remaining) > 0 {
			index = max(index, 0)
			switch err = call(remaining[index].Client); protocol.GetCode(err) {
			case protocol.Code_WRONG_CELL, protocol.Code_SLOT_MOVING:
			case protocol.Code_UNAVAILABLE:
				outageErr = errors.Join(outageErr, fmt.Errorf("cell %d: %w", remaining[index].Number, err))
			default:
				return nil
			}
			remaining = slices.Delete(remaining, index, index+1)
			peer, hasPeer := protocol.FindPeerCell(err)
			index = slices.IndexFunc(remaining, func(cell Cell) bool { return hasPeer && cell.Number == peer })
		}
		return cmp.Or(outageErr, protocol.Errorf(protocol.Code_UNAVAILABLE, "no cell owns the key: %v", err))
	})
	return cmp.Or(waitErr, err)
}

// GetCellReport returns the leader's report about its cell.
func (c *Client) GetCellReport(ctx context.Context) (*protocol.CellReport, error) {
	return routing.CallLeaderWithTimeout(ctx, c.Router, protocol.MethodGetCellReport, &protocol.CellReportRequest{},
		statusTimeout)
}

// GrantCellLease makes the cell serve without the confirmation of other cells (R36).
func (c *Client) GrantCellLease(ctx context.Context) error {
	_, err := routing.CallLeaderWithTimeout(ctx, c.Router, protocol.MethodGrantCellLease, &protocol.Empty{}, statusTimeout)
	return err
}

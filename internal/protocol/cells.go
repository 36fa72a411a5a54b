package protocol

import (
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/rpc"
)

// MaxCellNumber is the highest cell number that fits in an upload ID.
const MaxCellNumber = 63

// maxCellAddressCount bounds the voting and non-voting coordinators of a CellRecord.
const maxCellAddressCount = 64

// MethodGetCellReport is served by the leader. IDs 200 to 219 belong to the cell list and the settings.
var MethodGetCellReport = rpc.NewMethod[CellReportRequest, CellReport](
	200, "GetCellReport", rpc.Control, rpc.TrustedToCoordinator)

// FindCell returns nil if l, which may be nil, does not have cell.
func (l *CellList) FindCell(cell uint32) *CellRecord {
	index := slices.IndexFunc(l.GetCells(), func(record *CellRecord) bool { return record.Cell == cell })
	if index < 0 {
		return nil
	}
	return l.Cells[index]
}

// HasCellList reports whether the cluster has ever had several cells. s may be nil.
func (s *CellState) HasCellList() bool {
	return s.GetList() != nil
}

// HasSeveralCells reports whether the cluster has several cells now. s may be nil.
func (s *CellState) HasSeveralCells() bool {
	return len(s.GetList().GetCells()) > 1
}

// GetHomeCell returns the number of the cell that orders the changes of settings. s may be nil.
func (s *CellState) GetHomeCell() uint32 {
	if cells := s.GetList().GetCells(); len(cells) > 0 {
		return cells[0].Cell
	}
	return s.GetCell()
}

// IsHomeCell reports whether the cell with state s orders the changes of settings. s may be nil.
func (s *CellState) IsHomeCell() bool {
	return s.GetHomeCell() == s.GetCell()
}

// ListOtherCells returns the records of all cells but the one with state s, which may be nil.
func (s *CellState) ListOtherCells() []*CellRecord {
	return slices.DeleteFunc(slices.Clone(s.GetList().GetCells()),
		func(record *CellRecord) bool { return record.Cell == s.Cell })
}

// Validate checks the limits of r, which may be nil.
func (r *CellRecord) Validate() error {
	switch count := len(r.GetCoordinatorAddresses()); {
	case r.GetCell() > MaxCellNumber:
		return fmt.Errorf("cell number is %d, expected 0 to %d", r.Cell, MaxCellNumber)
	case r.GetClusterId() == 0:
		return fmt.Errorf("cell %d has no cluster ID", r.GetCell())
	case count == 0 || count > maxCellAddressCount:
		return fmt.Errorf("cell %d has %d coordinator addresses, expected 1 to %d", r.Cell, count, maxCellAddressCount)
	default:
		return nil
	}
}

package schema

import "github.com/zalvora/zalstore/internal/protocol"

// GetCellState returns an empty state if the row is absent.
func GetCellState(r Reader) *protocol.CellState {
	cells := &protocol.CellState{}
	GetRecord(r, NewKey(TableCells), cells)
	return cells
}

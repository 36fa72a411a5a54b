package metadata

import "github.com/zalvora/zalstore/internal/protocol"

// GetCellState returns the cell's number and the cell list as of the last Apply. It takes no lock and never returns
// nil. The result must not be modified.
func (s *Store) GetCellState() *protocol.CellState {
	return s.current.Load().summary.cells.Load()
}

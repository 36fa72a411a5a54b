package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// changeCells replaces m.cells, which readers share, with a copy that change has modified.
func (m *Machine) changeCells(change func(*protocol.CellState)) {
	m.cells = m.cells.CloneVT()
	change(m.cells)
	m.batch.setRecord(schema.NewKey(schema.TableCells), m.cells)
}

func validateCellRecordUpdate(update *protocol.UpdateCellRecord) error {
	return update.Record.Validate()
}

func (m *Machine) updateCellRecord(update *protocol.UpdateCellRecord) *protocol.Outcome {
	if m.cells.List.FindCell(update.Record.Cell) == nil {
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "cell %d is not in the cell list", update.Record.Cell)
	}
	m.changeCells(func(cells *protocol.CellState) {
		record := cells.List.FindCell(update.Record.Cell)
		record.ClusterId, record.CoordinatorAddresses = update.Record.ClusterId, update.Record.CoordinatorAddresses
	})
	return &protocol.Outcome{}
}

package schema

import "github.com/zalvora/zalstore/internal/protocol"

// GetSlotTable returns nil in a cell whose slots have never changed.
func GetSlotTable(r Reader) *protocol.SlotTable {
	if table := new(protocol.SlotTable); GetRecord(r, NewKey(TableSlots), table) {
		return table
	}
	return nil
}

// uploadIDCellShift puts the cell number into bits 56 to 61 of an upload ID, below EmptyVersionFlag.
const uploadIDCellShift = 56

// MakeUploadID returns an ID that no other cell assigns, so an upload keeps it when its slot moves.
func MakeUploadID(cell uint32, sequence uint64) uint64 {
	return uint64(cell)<<uploadIDCellShift | sequence
}

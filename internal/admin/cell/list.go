package cell

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// Description is an element of the output of 'zalstore cell list --json'.
type Description struct {
	Cell uint32 `json:"cell"`
	// OwnedSlotCount includes the slots that are being exported.
	OwnedSlotCount int `json:"owned_slot_count"`
	// Slots holds the text of a slot.Set for each phase that has slots, except the absent ones.
	Slots map[string]string `json:"slots"`
	// PeerCell is the other cell of an unfinished move.
	PeerCell *uint32 `json:"peer_cell,omitempty"`
	// Error is the reason why the cell has not answered. The other fields are then empty.
	Error string `json:"error,omitempty"`
}

// surveyCells returns, by index in cells, either a state or an error.
func surveyCells(ctx context.Context, cells operator.CellList) ([]*protocol.MoveState, []error) {
	states, errs := make([]*protocol.MoveState, len(cells)), make([]error, len(cells))
	var calls sync.WaitGroup
	for index, cell := range cells {
		calls.Go(func() {
			if states[index], errs[index] = GetMoveState(ctx, cell.Client); errs[index] != nil {
				errs[index] = fmt.Errorf("cell %d: %w", cell.Number, errs[index])
			}
		})
	}
	calls.Wait()
	return states, errs
}

// DescribeCells returns a description of every cell, together with the errors of those that have not answered.
func DescribeCells(ctx context.Context, cells operator.CellList) ([]Description, error) {
	states, errs := surveyCells(ctx, cells)
	descriptions := make([]Description, len(cells))
	for index, state := range states {
		d := &descriptions[index]
		if d.Cell, d.Slots = cells[index].Number, map[string]string{}; errs[index] != nil {
			d.Error = errs[index].Error()
			continue
		}
		d.OwnedSlotCount = state.SlotTable.SelectSlots(protocol.SlotPhase.IsReadable).Len()
		for value := range protocol.SlotPhase_name {
			phase := protocol.SlotPhase(value)
			if slots := selectPhase(state, phase); phase != protocol.SlotPhase_SLOT_ABSENT && !slots.IsEmpty() {
				d.Slots[phase.FormatName()] = slots.String()
			}
		}
		if state.Move != nil {
			d.PeerCell = &state.Move.PeerCell
		}
	}
	return descriptions, errors.Join(errs...)
}

func selectPhase(state *protocol.MoveState, phase protocol.SlotPhase) slot.Set {
	return state.SlotTable.SelectSlots(func(actual protocol.SlotPhase) bool { return actual == phase })
}

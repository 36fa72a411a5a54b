package cell

import (
	"context"
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// CancelledMove is an element of the output of 'zalstore cell cancel --json'.
type CancelledMove struct {
	Slots slot.Set `json:"slots"`
	From  uint32   `json:"from"`
	To    uint32   `json:"to"`
}

// CancelMoves cancels the moves of the selected cells, in both of their cells. It continues after a failure.
func CancelMoves(ctx context.Context, all, selected operator.CellList) ([]CancelledMove, error) {
	cancelled := []CancelledMove{}
	var failures error
	cancel := func(cell operator.Cell, moveID uint64) *protocol.Move {
		move, err := CancelMove(ctx, cell.Client, moveID)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("cell %d: %w", cell.Number, err))
			return nil
		}
		return move
	}
	for _, cell := range selected {
		move := cancel(cell, 0)
		if move == nil {
			continue
		}
		entry := CancelledMove{Slots: move.DecodeSlots(), From: cell.Number, To: move.PeerCell}
		if move.IsDestination() {
			entry.From, entry.To = entry.To, entry.From
		}
		cancelled = append(cancelled, entry)
		if peer, err := all.FindCell(move.PeerCell); err == nil {
			cancel(peer, move.MoveId)
		}
	}
	return cancelled, failures
}

// CancelMove ends the cell's part in the move with moveID, or in any if that is 0. Exporting slots become owned, and
// the leader erases the copy of importing ones in the background. It returns the move that it has cancelled. That is
// nil if the cell had none, or if its hand-over was under way and has finished.
func CancelMove(ctx context.Context, cell *operator.Client, moveID uint64) (*protocol.Move, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	for {
		state, err := GetMoveState(ctx, cell)
		if err != nil || state.Move == nil || moveID != 0 && state.Move.MoveId != moveID {
			return nil, err
		}
		err = changeMove(ctx, cell, newCancel(state.Move.MoveId))
		if protocol.GetCode(err) != protocol.Code_PRECONDITION_FAILED {
			return state.Move, err
		}
		if !async.Sleep(ctx, retryInterval) {
			return nil, fmt.Errorf("the hand-over must finish first, which needs cell %d: %w", state.Move.PeerCell, err)
		}
	}
}

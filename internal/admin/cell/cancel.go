package cell

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// CancelMove ends the cell's part in its move. Exporting slots become owned, and the leader erases the copy of
// importing ones in the background. It returns the move that it has cancelled. That is nil if the cell had none, or if
// its hand-over was under way and has finished.
func CancelMove(ctx context.Context, cell *operator.Client) (*protocol.Move, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	for {
		state, err := GetMoveState(ctx, cell)
		if err != nil || state.Move == nil {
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

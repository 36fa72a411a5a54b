package handover

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/peercells"
	"github.com/zalvora/zalstore/internal/protocol"
)

// voteTimeout leaves the rest of a second for Unseal and for a client's retry.
const voteTimeout = 700 * time.Millisecond

// ExportLimits say when the leader cancels an export. A field that is 0 has its default.
type ExportLimits struct {
	// MaxJournalLength bounds the entries that the command has not yet copied.
	MaxJournalLength uint64
	// IdleTimeout bounds the time without a call from the command.
	IdleTimeout time.Duration
}

func (l ExportLimits) isExceededBy(move *protocol.Move, logTime int64) bool {
	return move.JournalEnd-move.JournalStart > cmp.Or(l.MaxJournalLength, 1<<24) ||
		move.GetIdleTime(logTime) > cmp.Or(l.IdleTimeout, 24*time.Hour)
}

// attempt is a request for one hand-over.
type attempt struct {
	moveID uint64
	result chan<- error
}

// HandOver serves protocol.MethodHandOver. An attempt that has begun does not end with ctx.
func (m *Manager) HandOver(ctx context.Context, request *protocol.HandOverRequest) (*protocol.Empty, error) {
	result := make(chan error, 1)
	select {
	case m.attempts <- attempt{request.MoveId, result}:
		return &protocol.Empty{}, <-result
	case <-ctx.Done():
	case <-time.After(checkInterval):
	}
	return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the leader is busy with another step of a move")
}

// handOverSlots leaves the slots sealed if it fails, and Run then unseals them at once.
func (m *Manager) handOverSlots(ctx context.Context, moveID uint64) error {
	move := m.config.Store.GetMove()
	if !move.IsSource() || move.MoveId != moveID {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the cell does not export move %016x", moveID)
	}
	if err := m.config.CheckIsCurrent(); err != nil {
		return newFailedAttemptError(err)
	}
	voteContext, cancel := context.WithTimeout(ctx, voteTimeout)
	defer cancel()
	// This call opens the connection, and spares the writes a wait for a destination that is down.
	if _, err := m.getPeerState(voteContext, move, false); err != nil {
		return newFailedAttemptError(err)
	}
	seal := &protocol.MoveCommand{Step: &protocol.MoveCommand_Seal{Seal: true}}
	if err := m.applyDecision(ctx, move, seal, "sealed slots"); err != nil {
		return newFailedAttemptError(err)
	}
	if move = m.config.Store.GetMove(); move.GetPhase() != protocol.SlotPhase_SLOT_SEALED || move.MoveId != moveID {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "move %016x has ended", moveID)
	}
	err := m.confirmMarks(voteContext)
	if err == nil {
		offer := &protocol.MoveCommand{
			MoveId: moveID, Epoch: move.Epoch, Step: &protocol.MoveCommand_Accept{Accept: move.Offer},
		}
		_, err = peercells.CallLeader(
			voteContext, m.config.Peers, move.PeerCell, protocol.MethodOfferSlots, offer, voteTimeout,
		)
	}
	if err != nil {
		return newFailedAttemptError(err)
	}
	release := &protocol.MoveCommand{Step: &protocol.MoveCommand_Release{Release: true}}
	return m.applyDecision(ctx, move, release, "released slots")
}

// newFailedAttemptError keeps the caller's router from repeating the attempt at once, which would stop writes again.
func newFailedAttemptError(cause error) error {
	if protocol.GetCode(cause) == protocol.Code_DIGEST_MISMATCH {
		return cause
	}
	return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the hand-over did not finish: %v", cause)
}

func (m *Manager) continueExport(ctx context.Context, move *protocol.Move) error {
	switch {
	case move.Phase == protocol.SlotPhase_SLOT_SEALED:
		unseal := &protocol.MoveCommand{Step: &protocol.MoveCommand_Unseal{Unseal: true}}
		return m.applyDecision(ctx, move, unseal, "unsealed slots without a vote")
	case m.config.ExportLimits.isExceededBy(move, m.config.Proposer.GetLogTime()):
		return m.cancelMove(ctx, move, "cancelled an export whose journal is not being read")
	case move.InitialRows == nil:
		m.startScan(ctx, &m.isSumming, func(ctx context.Context) error { return m.addInitialRows(ctx, move.MoveId) })
	}
	return nil
}

func (m *Manager) cancelMove(ctx context.Context, move *protocol.Move, event string) error {
	return m.applyDecision(ctx, move, &protocol.MoveCommand{Step: &protocol.MoveCommand_Cancel{Cancel: true}}, event)
}

func (m *Manager) addInitialRows(ctx context.Context, moveID uint64) error {
	totals, err := m.config.Store.SumInitialRows(ctx, moveID)
	if err != nil {
		return fmt.Errorf("add up the exported rows: %w", err)
	}
	return m.applyStep(ctx, &protocol.MoveCommand{
		MoveId: moveID, Step: &protocol.MoveCommand_AddInitialRows{AddInitialRows: totals},
	})
}

package handover

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/peercells"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// decisionPollInterval is the delay between two polls of the source, and between two looks at the copy's cursors.
	decisionPollInterval = 2 * time.Millisecond
	failureInterval      = 100 * time.Millisecond
	peerCallTimeout      = 2 * time.Second
	// exportStartTimeout is how long an import waits for its BeginExport.
	exportStartTimeout = 10 * time.Minute
)

// OfferSlots serves protocol.MethodOfferSlots.
func (m *Manager) OfferSlots(ctx context.Context, command *protocol.MoveCommand) (*protocol.Empty, error) {
	offer := command.GetAccept()
	if offer == nil {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "the command is no offer")
	}
	for deadline := time.Now().Add(voteTimeout); !m.config.Store.GetMove().GetProgress().Covers(offer); {
		if time.Now().After(deadline) || !async.Sleep(ctx, decisionPollInterval) {
			return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the copy lacks changes that precede the offer")
		}
	}
	defer m.wakeup.Notify()
	if err := m.applyStep(ctx, command); err != nil {
		return nil, err
	}
	m.config.Logger.Info("accepted slots", "epoch", command.Epoch)
	return &protocol.Empty{}, m.confirmMarks(ctx)
}

func (m *Manager) getPeerState(ctx context.Context, move *protocol.Move, needsMarks bool) (*protocol.MoveState, error) {
	request := &protocol.MoveStateRequest{NeedsMarks: needsMarks}
	state, err := peercells.CallLeader(
		ctx, m.config.Peers, move.PeerCell, protocol.MethodGetMoveState, request, peerCallTimeout,
	)
	if err == nil && state.Cell != move.PeerCell {
		return nil, protocol.Errorf(protocol.Code_WRONG_CLUSTER, "cell %d answered for cell %d", state.Cell, move.PeerCell)
	}
	return state, err
}

// continueImport acts on an answer of the source, and never on its silence. move was applied before the poll, so the
// answer follows the Seal that move has accepted.
func (m *Manager) continueImport(ctx context.Context, move *protocol.Move) error {
	isAccepted := move.Phase == protocol.SlotPhase_SLOT_ACCEPTED
	source, err := m.getPeerState(ctx, move, true)
	if err != nil {
		return err
	}
	r := source.SlotTable.FindMoveRange(move)
	isAtEpoch := r.GetMoveId() == move.MoveId && r.GetEpoch() == move.Epoch
	age := time.Duration(m.config.Proposer.GetLogTime()-move.ActivityLogTime) * time.Millisecond
	switch {
	case isAccepted && isAtEpoch && r.Phase == protocol.SlotPhase_SLOT_SEALED:
		return nil
	case isAccepted && isAtEpoch && r.Phase == protocol.SlotPhase_SLOT_RELEASED:
		activate := &protocol.MoveCommand{Step: &protocol.MoveCommand_Activate{Activate: true}}
		return m.applyDecision(ctx, move, activate, "activated slots")
	case isAccepted:
		revert := &protocol.MoveCommand{Step: &protocol.MoveCommand_RevertAccept{RevertAccept: true}}
		return m.applyDecision(ctx, move, revert, "reverted the acceptance of slots")
	case source.Move.GetMoveId() != move.MoveId && (r.GetMoveId() == move.MoveId || age > exportStartTimeout):
		// Apply refuses this if the slots have been accepted since move was read.
		return m.cancelMove(ctx, move, "cancelled an import that the source does not export")
	default:
		return nil
	}
}

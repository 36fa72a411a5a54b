package handover

import (
	"cmp"
	"context"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetMoveState serves protocol.MethodGetMoveState.
func (m *Manager) GetMoveState(ctx context.Context, request *protocol.MoveStateRequest) (*protocol.MoveState, error) {
	if err := m.config.Node.WaitForRead(ctx); err != nil {
		return nil, err
	}
	state, err := m.config.Store.GetMoveState()
	if err != nil || !request.NeedsMarks {
		return state, err
	}
	// The snapshot can precede the end of its Apply, and with that the index of the marks.
	if !state.SlotTable.EqualVT(m.config.Store.GetSlotTable()) {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "the slot table is changing")
	}
	return state, m.confirmMarks(ctx)
}

// ChangeMove serves protocol.MethodChangeMove.
func (m *Manager) ChangeMove(ctx context.Context, command *protocol.MoveCommand) (*protocol.Empty, error) {
	switch command.Step.(type) {
	case *protocol.MoveCommand_BeginImport, *protocol.MoveCommand_BeginExport, *protocol.MoveCommand_Cancel:
		defer m.wakeup.Notify()
	case *protocol.MoveCommand_AdvanceExport:
	default:
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "only the leader logs this step of a move")
	}
	if err := m.config.CheckIsCurrent(); err != nil {
		return nil, err
	}
	return &protocol.Empty{}, m.applyStep(ctx, command)
}

// ImportRows serves protocol.MethodImportRows.
func (m *Manager) ImportRows(ctx context.Context, command *protocol.ImportCommand) (*protocol.Empty, error) {
	if err := m.checkImport(command); err != nil {
		return nil, err
	}
	_, err := m.config.Proposer.Apply(ctx, wrapImport(command))
	return &protocol.Empty{}, err
}

// ImportVersion serves protocol.MethodImportVersion. It does not block, and calls done exactly once.
func (m *Manager) ImportVersion(command *protocol.ImportCommand, done func(error)) {
	if err := m.checkImport(command); err != nil {
		done(err)
		return
	}
	m.config.SubmitAfterCommits(wrapImport(command), func(outcome *protocol.Outcome, err error) {
		done(proposer.RequireSuccess(outcome, err))
	})
}

func (m *Manager) checkImport(command *protocol.ImportCommand) error {
	if command.MoveId == 0 {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "move ID is 0")
	}
	return cmp.Or(m.config.CheckIsCurrent(), m.config.CheckSpace())
}

func wrapImport(command *protocol.ImportCommand) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Import{Import: command}}
}

// RaiseTerm serves protocol.MethodRaiseTerm.
func (m *Manager) RaiseTerm(ctx context.Context, request *protocol.RaiseTermRequest) (*protocol.Empty, error) {
	if limit := min(m.config.Proposer.GetTerm()+protocol.MaxTermDistance, protocol.MaxTerm/2); request.Term > limit {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "term is %d, expected at most %d", request.Term, limit)
	}
	return &protocol.Empty{}, m.config.Node.CampaignAbove(ctx, request.Term)
}

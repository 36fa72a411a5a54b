// Package handover is a leader's part in moving slots between cells (R31). The copying command only copies rows and
// asks for a hand-over. The two leaders finish one by themselves, so no outage waits for that command.
//
//	source                                 destination
//	Seal ------------- offer ------------> Accept, once the copy has caught up
//	Release <--------- vote --------------
//	  or Unseal  <---- poll -------------- Activate if released, RevertAccept if unsealed
//
// Safety depends only on the two logs: Apply refuses every step that names another move or epoch.
package handover

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/peercells"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

// checkInterval is the period in which the leader looks for work, unless it has accepted slots.
const checkInterval = time.Second

// Config holds the dependencies of a Manager.
type Config struct {
	Node     *consensus.Node
	Store    *metadata.Store
	Proposer *proposer.Proposer
	Peers    *peercells.Peers
	// SubmitAfterCommits is that of txn.Manager.
	SubmitAfterCommits func(*protocol.Command, proposer.Callback)
	// ConfirmMarks is that of rollback.Issuer.
	ConfirmMarks func(context.Context) error
	// CheckIsCurrent fails if the metadata may have been rolled back or replaced, or the cell is being reconciled.
	CheckIsCurrent func() error
	// CheckNotRolledBack is that of rollback.Checker.
	CheckNotRolledBack func() error
	// CheckSpace fails if the coordinators have no room for more rows.
	CheckSpace   func() error
	ExportLimits ExportLimits
	Logger       *slog.Logger
}

// Manager serves the moves of one leader term. It is safe for concurrent use.
type Manager struct {
	config Config
	wakeup async.Signal
	// attempts passes the requests for a hand-over to Run, which serializes them with Unseal.
	attempts chan attempt
	// isSumming and isDropping are set while a scan of that kind runs.
	isSumming, isDropping atomic.Bool
	scans                 sync.WaitGroup
	// markedTable is the last slot table whose commands the volumes' marks are known to cover.
	markedTable atomic.Pointer[protocol.SlotTable]
}

// NewManager returns a manager that acts once Run is called.
func NewManager(config Config) *Manager {
	return &Manager{config: config, wakeup: async.NewSignal(), attempts: make(chan attempt)}
}

// Run continues whatever the log shows to be unfinished, until ctx, which ends with the term, is done.
func (m *Manager) Run(ctx context.Context) {
	defer m.scans.Wait()
	for {
		interval := checkInterval
		if err := m.continueMove(ctx); err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("a step of a move failed, and will be repeated", "error", err)
			interval = failureInterval
		} else if m.config.Store.GetMove().GetPhase() == protocol.SlotPhase_SLOT_ACCEPTED {
			interval = decisionPollInterval
		}
		if hasDroppingSlots(m.config.Store.GetSlotTable()) {
			m.startScan(ctx, &m.isDropping, m.dropSlots)
		}
		select {
		case <-ctx.Done():
			return
		case requested := <-m.attempts:
			requested.result <- m.handOverSlots(ctx, requested.moveID)
		case <-m.wakeup:
		case <-time.After(interval):
		}
	}
}

func (m *Manager) continueMove(ctx context.Context) error {
	switch move := m.config.Store.GetMove(); {
	case move == nil || m.config.Store.GetCellState().IsSuspended:
		return nil
	case move.IsSource():
		// After a rollback, a new epoch would make these rows seem as recent as those of the next owner (R33).
		if err := m.config.CheckNotRolledBack(); err != nil {
			return err
		}
		return m.continueExport(ctx, move)
	case move.IsDestination():
		return m.continueImport(ctx, move)
	default:
		return nil
	}
}

// startScan runs scan on another goroutine, unless isRunning is set.
func (m *Manager) startScan(ctx context.Context, isRunning *atomic.Bool, scan func(context.Context) error) {
	if isRunning.Swap(true) {
		return
	}
	m.scans.Go(func() {
		defer isRunning.Store(false)
		if err := scan(ctx); err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("a scan for a move failed, and will be repeated", "error", err)
		}
	})
}

func (m *Manager) applyStep(ctx context.Context, command *protocol.MoveCommand) error {
	_, err := m.config.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_Move{Move: command}})
	return err
}

// applyDecision is applyStep for a step of move at its epoch, which it writes to the process's log.
func (m *Manager) applyDecision(
	ctx context.Context, move *protocol.Move, command *protocol.MoveCommand, event string,
) error {
	command.MoveId, command.Epoch = move.MoveId, move.Epoch
	err := m.applyStep(ctx, command)
	if err == nil {
		m.config.Logger.Info(event, "slots", move.DecodeSlots().String(), "peer_cell", move.PeerCell,
			"epoch", m.config.Store.GetSlotTable().FindMoveRange(move).GetEpoch())
	}
	return err
}

// confirmMarks returns nil once a rollback of any slot command that has been applied would be noticed (R20). Another
// cell must not learn of such a command earlier, because it would act on a decision that can be undone.
func (m *Manager) confirmMarks(ctx context.Context) error {
	if table := m.config.Store.GetSlotTable(); table != m.markedTable.Load() {
		if err := m.config.ConfirmMarks(ctx); err != nil {
			return err
		}
		m.markedTable.Store(table)
	}
	return m.config.CheckIsCurrent()
}

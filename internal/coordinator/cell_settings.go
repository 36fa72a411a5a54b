package coordinator

import (
	"context"
	"log/slog"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/coordinator/settings"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// newSettingsService returns the service for the term that ends with ctx.
func (l *leadership) newSettingsService(ctx context.Context, logger *slog.Logger) *settings.Service {
	return settings.New(ctx, settings.Config{
		Node: l.node, Store: l.store, Proposer: l.proposer, Peers: l.peers, Goroutines: l.goroutines, Logger: logger,
		CheckIsCurrent: func(ctx context.Context) error {
			if err := l.marks.CheckNotRolledBack(); err != nil {
				return err
			}
			return l.lease.WaitForOperator(ctx)
		},
		SyncMarks: func(done func()) { l.markIssuer.SyncMutation(&protocol.Outcome{}, nil, done) },
	})
}

// registerSettingsMethods bypasses the log of administrative calls, because the messages hold secrets.
func (c *coordinator) registerSettingsMethods() {
	handleSettings(c, protocol.MethodGetCellReport, (*settings.Service).GetReport)
	handleSettings(c, protocol.MethodReadSettings, (*settings.Service).ReadSettings)
	handleSettings(c, protocol.MethodApplyCellCommand, (*settings.Service).ApplyCommand)
}

func handleSettings[Request, Response rpc.Message](
	c *coordinator, method rpc.Method[Request, Response],
	handler func(*settings.Service, context.Context, Request) (Response, error),
) {
	method.Handle(c.server, func(ctx context.Context, request Request) (response Response, err error) {
		leader := c.leadership.Load()
		if leader == nil {
			return response, protocol.NewNotLeaderError()
		}
		return handler(leader.settings, ctx, request)
	})
}

// proposeInOrder calls propose with the callback of pending. A change of a setting first waits for the other cells, and
// so does its reply (R32).
func (l *leadership) proposeInOrder(pending pendingMutation, propose func(proposer.Callback)) {
	if l.store.GetCellState().HasCellList() && state.IsSettingMutation(pending.mutation) {
		l.settings.StartMutation(pending.mutation, propose, pending.callback)
		return
	}
	propose(pending.callback)
}

// checkNotSuspended refuses a client's read in a suspended cell (R33). It precedes the read, which could otherwise see
// the rows of a slot that the reconciliation then gives to another cell.
func (c *coordinator) checkNotSuspended(request rpc.Message) error {
	cells := c.store.GetCellState()
	if !cells.IsSuspended {
		return nil
	}
	switch request := request.(type) {
	case *protocol.ResolveRequest, *protocol.ConfirmErasureRequest:
		return nil
	case *protocol.Query:
		if request.GetListBuckets().GetIsBarrier() {
			return nil
		}
	}
	return cells.CheckNotSuspended()
}

package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/handover"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// registerMoveMethods registers the methods through which slots move between cells (R31).
func (c *coordinator) registerMoveMethods() {
	handleMove(c, protocol.MethodGetMoveState, (*handover.Manager).GetMoveState)
	handleMove(c, protocol.MethodChangeMove, (*handover.Manager).ChangeMove)
	handleMove(c, protocol.MethodRaiseTerm, (*handover.Manager).RaiseTerm)
	handleMove(c, protocol.MethodHandOver, (*handover.Manager).HandOver)
	handleMove(c, protocol.MethodOfferSlots, (*handover.Manager).OfferSlots)
	handleMove(c, protocol.MethodImportRows, (*handover.Manager).ImportRows)
	handleOnLeader(c, protocol.MethodImportVersion,
		func(l *leadership, command *protocol.ImportCommand, reply rpc.Reply[*protocol.Empty]) {
			l.moves.ImportVersion(command, func(err error) { sendReply(reply, &protocol.Empty{}, err) })
		})

	duration := c.durations.WithLabelValues(operationQuery)
	handleRead(c, protocol.MethodListItems, duration, c.store.ListItems)
	handleRead(
		c, protocol.MethodReadItems, duration,
		func(request *protocol.ReadItemsRequest) (*protocol.ItemRowsPage, error) {
			return c.store.ReadItems(request, c.node.GetStatus().LogTime)
		},
	)
	handleRead(
		c, protocol.MethodListOutcomes, duration,
		func(request *protocol.ListOutcomesRequest) (*protocol.OutcomePage, error) {
			return c.store.ListOutcomes(request, c.node.GetStatus().LogTime)
		},
	)
}

func handleMove[Request, Response rpc.Message](
	c *coordinator, method rpc.Method[Request, Response],
	handler func(*handover.Manager, context.Context, Request) (Response, error),
) {
	method.Handle(c.server, func(ctx context.Context, request Request) (response Response, err error) {
		leader := c.leadership.Load()
		if leader == nil {
			return response, protocol.NewNotLeaderError()
		}
		response, err = handler(leader.moves, ctx, request)
		return response, proposer.ConvertError(err)
	})
}

func (c *coordinator) newMoveManager(leader *leadership, logger *slog.Logger) *handover.Manager {
	return handover.NewManager(handover.Config{
		Node: c.node, Store: c.store, Proposer: leader.proposer, Peers: leader.peers,
		ConfirmMarks: leader.markIssuer.ConfirmMarks, CheckSpace: leader.checkCoordinatorSpace,
		CheckNotRolledBack: c.marks.CheckNotRolledBack, SubmitAfterCommits: leader.transactions.SubmitAfterCommits,
		CheckIsCurrent: func() error {
			return cmp.Or(c.checkIsCurrent(time.Now()), c.store.GetCellState().CheckNotReconciling())
		},
		ExportLimits: c.config.ExportLimits, Logger: logger,
	})
}

// checkSlot redirects a client's write before it stages any bytes. Apply decides (R30), also about an import.
func (l *leadership) checkSlot(write *protocol.ChunkWrite) error {
	if write.GetImport() != nil {
		return nil
	}
	return l.store.CheckWritable(write.GetOwner().GetBucket(), write.GetOwner().GetKey())
}

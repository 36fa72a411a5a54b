package coordinator

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// pendingMutation is a mutation that the leader has received and not yet proposed.
type pendingMutation struct {
	// connection is the context of the caller's connection.
	connection context.Context
	mutation   *protocol.Mutation
	// isLogged means that a gateway has written the mutation to its request log.
	isLogged bool
	callback proposer.Callback
}

// mutationCheck calls either proceed or the callback of pending, exactly once and possibly later. It does not block.
type mutationCheck func(l *leadership, pending pendingMutation, proceed func())

// mutationChecks precede the proposal of every mutation, in this order.
var mutationChecks = []mutationCheck{
	(*leadership).logDeleteAhead,
	(*leadership).checkLiveVolumes,
	(*leadership).checkCompletion,
}

// runChecks calls propose once pending has passed all of checks.
func (l *leadership) runChecks(checks []mutationCheck, pending pendingMutation, propose func()) {
	if len(checks) == 0 {
		propose()
		return
	}
	checks[0](l, pending, func() { l.runChecks(checks[1:], pending, propose) })
}

func (l *leadership) serveMutation(
	ctx context.Context, mutation *protocol.Mutation, reply rpc.Reply[*protocol.Outcome],
) {
	pending := l.newPendingMutation(ctx, mutation, false, reply)
	l.runChecks(mutationChecks, pending, func() {
		l.proposeInOrder(pending, func(callback proposer.Callback) { l.transactions.Mutate(mutation, callback) })
	})
}

func (l *leadership) servePositionedMutation(
	ctx context.Context, request *protocol.PositionedMutation, reply rpc.Reply[*protocol.Outcome],
) {
	pending := l.newPendingMutation(ctx, request.Mutation, request.IsLogged, reply)
	l.runChecks(mutationChecks, pending, func() {
		l.proposeInOrder(pending, func(callback proposer.Callback) { l.transactions.MutateAtPosition(request, callback) })
	})
}

func (l *leadership) newPendingMutation(
	ctx context.Context, mutation *protocol.Mutation, isLogged bool, reply rpc.Reply[*protocol.Outcome],
) pendingMutation {
	callback := l.logMutationOutcome(ctx, mutation, isLogged, l.newMutationCallback(reply))
	return pendingMutation{connection: ctx, mutation: mutation, isLogged: isLogged, callback: callback}
}

func (l *leadership) newMutationCallback(reply rpc.Reply[*protocol.Outcome]) proposer.Callback {
	arrivalTime := time.Now()
	return func(outcome *protocol.Outcome, err error) {
		l.markIssuer.SyncMutation(outcome, err, func() {
			sendReply(reply, outcome, err)
			l.mutationDuration.Observe(time.Since(arrivalTime).Seconds())
		})
	}
}

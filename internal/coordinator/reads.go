package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

// handleRead serves method as a linearizable read.
func handleRead[Request, Response rpc.Message](
	c *coordinator, method rpc.Method[Request, Response], duration prometheus.Observer,
	read func(Request) (Response, error),
) {
	method.HandleInline(c.server,
		func(ctx context.Context, request Request, payload *buffer.Buffer, reply rpc.Reply[Response]) {
			payload.Release()
			c.oldCallers.recordRequest(ctx, request)
			startConfirmedRead(c, request, reply, duration, read)
		})
}

func startConfirmedRead[Request, Response rpc.Message](
	c *coordinator, request Request, reply rpc.Reply[Response], duration prometheus.Observer,
	read func(Request) (Response, error),
) {
	arrivalTime := time.Now()
	c.selectReadPool(request).start(metadata.GetReadScope(request), func(err error) {
		if err = cmp.Or(err, c.checkNotSuspended(request)); err != nil {
			reply.Fail(err)
			return
		}
		response, err := read(request)
		sendReply(reply, response, cmp.Or(c.checkAnswer(request, arrivalTime), err))
		duration.Observe(time.Since(arrivalTime).Seconds())
	})
}

// handleLookups is handleRead that omits the round if the caller runs its own, and no entry that waits for Apply can
// write the key (R8).
func (c *coordinator) handleLookups(duration prometheus.Observer) {
	protocol.MethodLookup.HandleInline(c.server, func(
		ctx context.Context, request *protocol.LookupRequest, payload *buffer.Buffer,
		reply rpc.Reply[*protocol.LookupResponse],
	) {
		payload.Release()
		c.oldCallers.recordRequest(ctx, request)
		position, arrivalTime := c.node.GetValidPosition(metadata.GetReadScope(request)), time.Now()
		if !request.AcceptsUnconfirmed || position.GetIndex() == 0 || c.store.GetCellState().IsSuspended {
			startConfirmedRead(c, request, reply, duration, c.store.Lookup)
			return
		}
		lookup := unconfirmedLookup{c, request, reply, position, arrivalTime, duration}
		if c.lookups.isAccepting() {
			// Waking a worker would cost more than a lookup in memory (journal/inline-reads.md).
			if response := c.store.TryLookup(request); response != nil {
				lookup.sendAnswer(response, nil)
				return
			}
		}
		c.lookups.startUnconfirmed(lookup.run)
	})
}

// unconfirmedLookup is a lookup whose row is valid through position.
type unconfirmedLookup struct {
	coordinator *coordinator
	request     *protocol.LookupRequest
	reply       rpc.Reply[*protocol.LookupResponse]
	position    *consensuspb.LogPosition
	arrivalTime time.Time
	duration    prometheus.Observer
}

// run is the callback for readPool.startUnconfirmed.
func (l unconfirmedLookup) run(err error) {
	if err != nil {
		l.reply.Fail(err)
		return
	}
	response, err := l.coordinator.store.Lookup(l.request)
	if l.request.AcceptsUnconfirmedNotFound && protocol.GetCode(err) == protocol.Code_KEY_NOT_FOUND {
		response, err = &protocol.LookupResponse{KeyNotFoundMessage: err.Error()}, nil
	}
	l.sendAnswer(response, err)
}

// sendAnswer does not block.
func (l unconfirmedLookup) sendAnswer(response *protocol.LookupResponse, err error) {
	c := l.coordinator
	if err != nil || c.checkAnswer(l.request, l.arrivalTime) != nil {
		// An error carries no position that the caller could check.
		startConfirmedRead(c, l.request, l.reply, l.duration, c.store.Lookup)
		return
	}
	response.ValidIndex, response.ValidTerm = l.position.Index, l.position.Term
	if mark := c.store.GetAppliedMark(); mark.GetTerm() == l.position.Term {
		response.ValidTermId = mark.GetTermId()
	}
	response.ClusterId = c.node.GetClusterID()
	l.reply.Send(response, nil)
	l.duration.Observe(time.Since(l.arrivalTime).Seconds())
}

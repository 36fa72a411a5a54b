package admission

import (
	"cmp"
	"context"
	"time"
)

// Kind is the kind of a request.
type Kind int

// Values of Kind.
const (
	Read Kind = iota
	Write
	kindCount
)

// Controller has one limiter for all requests, and another for writes, because fast reads would hide a queue at the
// disks. It is safe for concurrent use.
type Controller struct {
	all, writes limiter
	gate        writeGate
	// defaultCaller stands for the contexts that name none.
	defaultCaller Caller
}

// Signals tells a Controller what its counts of requests do not show. Each function may be nil, and none may block.
type Signals struct {
	// AreWriteBuffersFull puts writes at their limit.
	AreWriteBuffersFull func() bool
	// GetSchedulingDelay lowers the limit when it shows a lack of CPU.
	GetSchedulingDelay func() time.Duration
	// HasRecentFailover says that a backlog may be that of a stall, which drains without refusals.
	HasRecentFailover func() bool
	// AreWritesStalled says that further writes would only wait for an election, or for a silent failure domain.
	AreWritesStalled func() bool
}

// NewController returns a controller whose limits follow the throughput and signals.
func NewController(signals Signals) *Controller {
	c := &Controller{
		all: limiter{
			scope: allRequests, getSchedulingDelay: signals.GetSchedulingDelay, hasRecentFailover: signals.HasRecentFailover,
		},
		writes: limiter{scope: onlyWrites, isFull: signals.AreWriteBuffersFull, hasRecentFailover: signals.HasRecentFailover},
		gate:   writeGate{areWritesStalled: signals.AreWritesStalled, hasRecentFailover: signals.HasRecentFailover},
	}
	c.all.peer, c.writes.peer = &c.writes, &c.all
	c.all.controller, c.writes.controller = c, c
	return c
}

func (c *Controller) getCaller(ctx context.Context) *Caller {
	return cmp.Or(GetCaller(ctx), &c.defaultCaller)
}

// Admit reports whether a request may start. It may wait for MaxWaitTime, and returns false if ctx ends meanwhile.
func (c *Controller) Admit(ctx context.Context, kind Kind) bool {
	ticket := getTicket(ctx)
	if ticket == nil {
		ticket = &Ticket{caller: &c.defaultCaller}
	}
	return (kind == Read || c.writes.admit(ctx, ticket)) && c.all.admit(ctx, ticket)
}

// RecordWriteOverload begins or extends an overload of writes. Call it when the cluster refuses one.
func (c *Controller) RecordWriteOverload() {
	c.writes.recordOverload()
}

// Activity is a period in which an admitted request waits for the cluster, as opposed to its own client.
type Activity struct {
	controller *Controller
	caller     *Caller
	kind       Kind
}

// StartActivity counts a request against the limits until the result's End. It never refuses admitted work, but
// may hold a write for maxHoldTime while writes are stalled.
func (c *Controller) StartActivity(ctx context.Context, kind Kind) Activity {
	caller := c.getCaller(ctx)
	if c.all.recordStart(caller, kind); kind == Write {
		c.writes.recordStart(caller, kind)
		c.gate.startWrite(ctx)
	}
	return Activity{controller: c, caller: caller, kind: kind}
}

// End must be called once. wasServed says that the activity counts towards the throughput.
func (a Activity) End(wasServed bool) {
	if readCount := a.controller.all.recordEnd(a.caller, a.kind, wasServed); a.kind == Write {
		a.controller.writes.recordEnd(a.caller, a.kind, wasServed)
		a.controller.gate.endWrite(readCount)
	}
}

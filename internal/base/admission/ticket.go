package admission

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// MaxWaitTime bounds the sum of one request's waits for admission, so that a refusal comes within a second.
const MaxWaitTime = 800 * time.Millisecond

const maxWaitJitter = 300 * time.Millisecond

// decision is a limiter's answer to a request.
type decision = int32

const (
	undecided decision = iota
	admitted
	refused
)

// Ticket is the context of one request that may consist of many calls, such as a bulk delete. Each limiter decides once
// for all of them, so a request is never refused halfway. It is safe for concurrent use.
type Ticket struct {
	context.Context
	caller      *Caller
	decisions   [scopeCount]atomic.Int32
	waitedNanos atomic.Int64
	isStale     atomic.Bool
}

type ticketKey struct{}

// NewTicket returns the context of a request of caller.
func NewTicket(ctx context.Context, caller *Caller) *Ticket {
	return new(Ticket).Init(ctx, caller)
}

// Init is NewTicket in the memory of t, which is a zero Ticket.
func (t *Ticket) Init(ctx context.Context, caller *Caller) *Ticket {
	t.Context, t.caller = ctx, caller
	return t
}

// Value implements context.Context.
func (t *Ticket) Value(key any) any {
	if key == (ticketKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// getTicket returns nil if ctx is not derived from a Ticket.
func getTicket(ctx context.Context) *Ticket {
	ticket, _ := ctx.Value(ticketKey{}).(*Ticket)
	return ticket
}

// GetCaller returns the caller of the Ticket from which ctx is derived, or nil.
func GetCaller(ctx context.Context) *Caller {
	if ticket := getTicket(ctx); ticket != nil {
		return ticket.caller
	}
	return nil
}

// RecordDelay notes that the server has delayed the request of ctx while no limiter counted it. All requests that
// arrived during a long delay were admitted to the same free slots.
func RecordDelay(ctx context.Context, delay time.Duration) {
	const minStaleDelay = 50 * time.Millisecond
	if ticket := getTicket(ctx); ticket != nil && delay >= minStaleDelay {
		ticket.isStale.Store(true)
	}
}

// ResetStaleTicket reports whether the request of ctx has had a long delay. If so, the next Admit decides again, so the
// request must not have had any effect yet.
func ResetStaleTicket(ctx context.Context) bool {
	ticket := getTicket(ctx)
	if ticket == nil || !ticket.isStale.Swap(false) {
		return false
	}
	for limiterScope := range scopeCount {
		ticket.decisions[limiterScope].Store(undecided)
	}
	return true
}

// Wait calls acquire with a context that ends when the request of ctx has waited for MaxWaitTime in total, or
// for a random part of that. Requests that arrived together would otherwise be refused, and return, in bursts.
func Wait(ctx context.Context, acquire func(context.Context) error) error {
	timeout, ticket := MaxWaitTime, getTicket(ctx)
	if ticket != nil {
		timeout = ticket.getRemainingWait()
		defer ticket.recordWait(time.Now())
	}
	ctx, cancel := context.WithTimeout(ctx, timeout-rand.N(maxWaitJitter))
	defer cancel()
	return acquire(ctx)
}

func (t *Ticket) getRemainingWait() time.Duration {
	return MaxWaitTime - time.Duration(t.waitedNanos.Load())
}

func (t *Ticket) recordWait(startTime time.Time) {
	t.waitedNanos.Add(int64(time.Since(startTime)))
}

// recordDecision reports whether the first decision for the request, which may be this one, has admitted it.
func (t *Ticket) recordDecision(limiterScope scope, isAdmitted bool) bool {
	result := refused
	if isAdmitted {
		result = admitted
	}
	t.decisions[limiterScope].CompareAndSwap(undecided, result)
	return t.decisions[limiterScope].Load() == admitted
}

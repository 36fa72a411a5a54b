package retry

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// Reply is the result of the call to one target.
type Reply[Response any] struct {
	TargetIndex int
	Response    Response
	Payload     *buffer.Buffer
	Err         error
}

// Waiter holds what one goroutine needs to wait for replies.
type Waiter struct {
	// Replies receives from the callbacks of NewCallback. Whoever takes a reply from it calls AcceptReply.
	Replies chan Reply[any]
	// pendingCount is the number of callbacks whose reply has not been accepted.
	pendingCount int
	ticker       *time.Ticker
	attempts     []attempt
	// callbacks holds the last result of NewCallback for each target.
	callbacks []any
}

// WaiterPool reuses waiters, each of which takes six allocations. The zero value is ready to use.
type WaiterPool struct {
	waiters sync.Pool
}

// Get returns a waiter with room for targetCount replies, whose ticker fires every interval.
func (p *WaiterPool) Get(targetCount int, interval time.Duration) *Waiter {
	if waiter, ok := p.waiters.Get().(*Waiter); ok && cap(waiter.Replies) >= targetCount {
		waiter.ticker.Reset(interval)
		clear(waiter.attempts)
		return waiter
	}
	return &Waiter{
		Replies: make(chan Reply[any], targetCount), ticker: time.NewTicker(interval),
		attempts: make([]attempt, targetCount), callbacks: make([]any, targetCount),
	}
}

// Release stops waiter. It is reused only if the reply of every callback was accepted, because a late reply would
// otherwise answer another call.
func (p *WaiterPool) Release(waiter *Waiter) {
	waiter.ticker.Stop()
	if waiter.pendingCount == 0 {
		p.waiters.Put(waiter)
	}
}

// resetTickerIfPositive reports whether interval is positive.
func (w *Waiter) resetTickerIfPositive(interval time.Duration) bool {
	if interval > 0 {
		w.ticker.Reset(interval)
	}
	return interval > 0
}

// NewCallback returns a callback for rpc.Method.Start that passes the reply to waiter.
func NewCallback[Response any](waiter *Waiter, targetIndex int) func(Response, *buffer.Buffer, error) {
	waiter.pendingCount++
	callback, ok := waiter.callbacks[targetIndex].(func(Response, *buffer.Buffer, error))
	if !ok {
		callback = func(response Response, payload *buffer.Buffer, err error) {
			waiter.Replies <- Reply[any]{TargetIndex: targetIndex, Response: response, Payload: payload, Err: err}
		}
		waiter.callbacks[targetIndex] = callback
	}
	return callback
}

// WaitForReply returns false if the ticker of waiter fires or ctx ends first.
func WaitForReply[Response any](ctx context.Context, waiter *Waiter) (Reply[Response], bool) {
	select {
	case reply := <-waiter.Replies:
		return AcceptReply[Response](waiter, reply), true
	case <-waiter.ticker.C:
	case <-ctx.Done():
	}
	return Reply[Response]{}, false
}

// AcceptReply counts a reply that a callback of NewCallback[Response] has sent to waiter, and restores its type.
func AcceptReply[Response any](waiter *Waiter, reply Reply[any]) Reply[Response] {
	waiter.pendingCount--
	return Reply[Response]{
		TargetIndex: reply.TargetIndex, Response: reply.Response.(Response), Payload: reply.Payload, Err: reply.Err,
	}
}

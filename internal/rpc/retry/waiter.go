package retry

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/task"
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
	// While task is set, taskTimer replaces ticker: it sets mayBeDue, and wakes the task to check tickTime.
	task      atomic.Pointer[task.Task]
	taskTimer *time.Timer
	mayBeDue  atomic.Bool
	tickTime  time.Time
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
	return p.getForTask(nil, targetCount, interval)
}

// getForTask is Get for a caller that suspends instead of blocking, unless caller is nil.
func (p *WaiterPool) getForTask(caller *task.Task, targetCount int, interval time.Duration) *Waiter {
	waiter, ok := p.waiters.Get().(*Waiter)
	if !ok || cap(waiter.Replies) < targetCount {
		waiter = &Waiter{
			Replies: make(chan Reply[any], targetCount), ticker: time.NewTicker(interval),
			attempts: make([]attempt, targetCount), callbacks: make([]any, targetCount),
		}
	}
	clear(waiter.attempts)
	waiter.task.Store(caller)
	waiter.resetTicker(interval)
	return waiter
}

func (w *Waiter) resetTicker(interval time.Duration) {
	if w.task.Load() == nil {
		w.ticker.Reset(interval)
		return
	}
	if w.tickTime = time.Now().Add(interval); w.taskTimer != nil {
		w.taskTimer.Reset(interval)
		return
	}
	w.taskTimer = time.AfterFunc(interval, func() {
		w.mayBeDue.Store(true)
		w.task.Load().Wake()
	})
}

// Release stops waiter. It is reused only if the reply of every callback was accepted, because a late reply would
// otherwise answer another call.
func (p *WaiterPool) Release(waiter *Waiter) {
	if waiter.task.Load() != nil {
		waiter.taskTimer.Stop()
	} else {
		waiter.ticker.Stop()
	}
	if waiter.pendingCount == 0 {
		p.waiters.Put(waiter)
	}
}

// resetTickerIfPositive reports whether interval is positive.
func (w *Waiter) resetTickerIfPositive(interval time.Duration) bool {
	if interval > 0 {
		w.resetTicker(interval)
	}
	return interval > 0
}

// NewCallback returns a callback for rpc.Method.Start that passes the reply to waiter.
func NewCallback[Response any](waiter *Waiter, targetIndex int) func(Response, *buffer.Buffer, error) {
	waiter.pendingCount++
	callback, ok := waiter.callbacks[targetIndex].(func(Response, *buffer.Buffer, error))
	if !ok {
		callback = func(response Response, payload *buffer.Buffer, err error) {
			caller := waiter.task.Load()
			waiter.Replies <- Reply[any]{TargetIndex: targetIndex, Response: response, Payload: payload, Err: err}
			caller.Wake()
		}
		waiter.callbacks[targetIndex] = callback
	}
	return callback
}

// WaitForReply returns false if the ticker of waiter fires or ctx ends first.
func WaitForReply[Response any](ctx context.Context, waiter *Waiter) (Reply[Response], bool) {
	for caller := waiter.task.Load(); caller != nil; caller.Suspend() {
		if len(waiter.Replies) > 0 {
			return AcceptReply[Response](waiter, <-waiter.Replies), true
		}
		if waiter.mayBeDue.Load() && waiter.mayBeDue.Swap(false) && !time.Now().Before(waiter.tickTime) {
			return Reply[Response]{}, false
		}
	}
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

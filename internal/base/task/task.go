// Package task runs a request as a coroutine, which continues on the goroutine that delivers its reply. That replaces
// a wake-up through the scheduler with a direct switch. While a task runs, it blocks that goroutine.
package task

import (
	"context"
	"iter"
	"sync/atomic"
)

const (
	stateIdle int32 = iota
	stateRunning
	// stateWoken is stateRunning after a Wake, so the next Suspend returns at once.
	stateWoken
	stateSuspended
)

type yieldReason int

const (
	reasonFinished yieldReason = iota
	reasonSuspended
	reasonDetached
)

// Task runs one function repeatedly, one run at a time. The methods of a nil *Task do nothing.
type Task struct {
	resume func() (yieldReason, bool)
	stop   func()
	yield  func(yieldReason) bool
	state  atomic.Int32
	// finished receives a value at the end of each run.
	finished chan struct{}
}

// New returns an idle task for work. The caller must close it while it is idle.
func New(work func()) *Task {
	t := &Task{finished: make(chan struct{}, 1)}
	t.resume, t.stop = iter.Pull(func(yield func(yieldReason) bool) {
		t.yield = yield
		for work(); yield(reasonFinished); {
			work()
		}
	})
	return t
}

// Close ends the coroutine.
func (t *Task) Close() {
	if t != nil {
		t.stop()
	}
}

// Start begins a run on the calling goroutine, and reports whether it has finished. Wait must follow.
func (t *Task) Start() (hasFinished bool) {
	t.state.Store(stateRunning)
	return t.runUntilYield()
}

// Wait returns when the run has finished.
func (t *Task) Wait() {
	<-t.finished
}

func (t *Task) runUntilYield() (hasFinished bool) {
	for {
		switch reason, _ := t.resume(); {
		case reason == reasonFinished:
			t.state.Store(stateIdle)
			t.finished <- struct{}{}
			return true
		case reason == reasonDetached:
			go t.runUntilYield()
			return false
		case t.state.CompareAndSwap(stateRunning, stateSuspended):
			return false
		}
		t.state.Store(stateRunning)
	}
}

// Wake continues a suspended task on the calling goroutine.
func (t *Task) Wake() {
	for t != nil {
		switch t.state.Load() {
		case stateSuspended:
			if t.state.CompareAndSwap(stateSuspended, stateRunning) {
				t.runUntilYield()
				return
			}
		case stateRunning:
			if t.state.CompareAndSwap(stateRunning, stateWoken) {
				return
			}
		default:
			return
		}
	}
}

// Suspend returns after a Wake, which may be an earlier one. Only the task itself may call it.
func (t *Task) Suspend() {
	t.yield(reasonSuspended)
}

// Detach continues the task on a new goroutine, which it may block. Only the task itself may call it.
func (t *Task) Detach() {
	if t != nil {
		t.yield(reasonDetached)
	}
}

type contextKey struct{}

// WithTask returns a context from which Get returns t.
func WithTask(ctx context.Context, t *Task) context.Context {
	return context.WithValue(ctx, contextKey{}, t)
}

// Get returns the task of ctx, or nil. Only the task itself may use the result.
func Get(ctx context.Context) *Task {
	t, _ := ctx.Value(contextKey{}).(*Task)
	return t
}

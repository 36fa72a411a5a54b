package consensus

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

const pollInterval = 5 * time.Millisecond

// lock is a mutex that may be held during I/O and acquired in a select statement.
type lock chan struct{}

func newLock() lock {
	return make(lock, 1)
}

// run calls function with the lock held, unless ctx is done first.
func (l lock) run(ctx context.Context, function func() error) error {
	select {
	case l <- struct{}{}:
		defer l.release()
		return function()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l lock) release() {
	<-l
}

// send waits until channel accepts value or ctx is done.
func send[Value any](ctx context.Context, channel chan<- Value, value Value) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// pollUntil calls isDone until it returns true or an error. It suits rare, administrative operations.
func pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if !async.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

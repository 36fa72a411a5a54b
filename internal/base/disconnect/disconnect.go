// Package disconnect tells a write whether its sender has given up (R23).
package disconnect

import (
	"cmp"
	"context"
	"errors"

	"github.com/zalvora/zalstore/internal/base/async"
)

// ErrDisconnected means that the sender of a request has closed or reset its connection, or shut down its sending side.
var ErrDisconnected = errors.New("the sender of the request has disconnected")

// Detector is implemented by the server's end of a connection.
type Detector interface {
	// IsDisconnected reports whether this machine has received the peer's close, half-close or reset, even if unread
	// bytes precede it. It does not block, reads nothing, and is safe for concurrent use.
	IsDisconnected() bool
}

type detectorKey struct{}

// WithDetector returns a context for the requests that arrive through detector's connection.
func WithDetector(ctx context.Context, detector Detector) context.Context {
	return context.WithValue(ctx, detectorKey{}, detector)
}

// HasDetector reports whether ctx belongs to a request of a remote sender, whose timeout is unknown.
func HasDetector(ctx context.Context) bool {
	return ctx.Value(detectorKey{}) != nil
}

type guardKey struct{}

// WithGuard returns a context under which Check calls guard after those of ctx. It may block briefly, and its error
// ends the write like a disconnect.
func WithGuard(ctx context.Context, guard func() error) context.Context {
	if earlierGuard, ok := ctx.Value(guardKey{}).(func() error); ok {
		return context.WithValue(ctx, guardKey{}, func() error { return cmp.Or(earlierGuard(), guard()) })
	}
	return context.WithValue(ctx, guardKey{}, guard)
}

// GuardError is the error of a guard. It also matches ErrDisconnected.
type GuardError struct {
	Cause error
}

func (e GuardError) Error() string { return e.Cause.Error() }

// Unwrap hides Cause, whose code may be that of another request.
func (GuardError) Unwrap() error { return ErrDisconnected }

// Check returns an error if ctx has ended or its sender has disconnected. A write calls it in each attempt, after it
// has taken its position in the key's queue and before it sends anything that a leader could commit.
func Check(ctx context.Context) error {
	if guard, ok := ctx.Value(guardKey{}).(func() error); ok {
		if err := guard(); err != nil {
			return GuardError{err}
		}
	}
	if detector, ok := ctx.Value(detectorKey{}).(Detector); ok && detector.IsDisconnected() {
		return ErrDisconnected
	}
	return async.GetContextError(ctx)
}

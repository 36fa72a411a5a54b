package async

import "context"

// contextError has the message of a context's cause, and wraps only the context's error.
type contextError struct {
	message string
	err     error
}

func (e *contextError) Error() string { return e.message }

func (e *contextError) Unwrap() error { return e.err }

// GetContextError returns nil until ctx ends, and then an error that matches ctx.Err(). Use it instead of context.Cause
// for a caller's context. That cause can be any error, such as the refusal of another request in the same errgroup, and
// wrapping it would classify this request as that one.
func GetContextError(ctx context.Context) error {
	err := ctx.Err()
	if err == nil {
		return nil
	}
	if cause := context.Cause(ctx); cause != err { //nolint:errorlint // A cause that wraps err may wrap more.
		return &contextError{message: err.Error() + ": " + cause.Error(), err: err}
	}
	return err
}

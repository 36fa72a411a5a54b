package main

import (
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	exitFailure            = 1
	exitUsage              = 2
	exitNotFound           = 3
	exitUnavailable        = 4
	exitOutcomeUnknown     = 5
	exitContentUnreachable = 6
	exitContentLost        = 7
	exitCursorLost         = 8
)

const exitCodeHelp = `Exit codes:
  0  success
  1  failure, or a problem that 'status' or 'fsck' found
  2  invalid command line or setting; also a crash of the program
  3  bucket, key, access key, target or volume not found
  4  cluster unavailable; the request had no effect
  5  outcome unknown; the write takes effect completely or not at all
  6  'fsck' found content that is unreachable and may be intact
  7  'fsck' found content that is lost
  8  a change feed cannot continue at the cursor`

// usageError marks an error in the command line.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

func getExitCode(err error, isInterrupted bool) int {
	if _, ok := errors.AsType[usageError](err); ok {
		return exitUsage
	}
	switch {
	case errors.Is(err, client.ErrWrongSecret), errors.Is(err, rpc.ErrWrongSecret):
		return exitFailure
	case errors.Is(err, client.ErrOutcomeUnknown):
		return exitOutcomeUnknown
	case isInterrupted:
		return exitFailure
	case errors.Is(err, fsck.ErrContentLost):
		return exitContentLost
	case errors.Is(err, fsck.ErrContentUnreachable):
		return exitContentUnreachable
	case errors.Is(err, client.ErrCursorLost):
		return exitCursorLost
	case errors.Is(err, client.ErrNotFound):
		return exitNotFound
	case errors.Is(err, client.ErrUnavailable):
		return exitUnavailable
	}
	switch protocol.GetCode(err) {
	case protocol.Code_BUCKET_NOT_FOUND, protocol.Code_KEY_NOT_FOUND, protocol.Code_VOLUME_NOT_FOUND,
		protocol.Code_VERSION_NOT_FOUND, protocol.Code_TARGET_NOT_FOUND:
		return exitNotFound
	case protocol.Code_UNAVAILABLE:
		return exitUnavailable
	case protocol.Code_OUTCOME_UNKNOWN:
		// GetCode also returns this for a local error, which has no code.
		if _, hasCode := errors.AsType[*rpc.Error](err); hasCode {
			return exitOutcomeUnknown
		}
	}
	return exitFailure
}

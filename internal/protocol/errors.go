package protocol

import (
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/rpc"
)

// Errorf returns an error whose code survives wrapping and transmission in an RPC reply.
func Errorf(code Code, format string, arguments ...any) error {
	return &rpc.Error{Code: int32(code), Message: fmt.Sprintf(format, arguments...)}
}

// NewNotLeaderError returns the error that makes a caller look for the leader.
func NewNotLeaderError() error {
	return Errorf(Code_NOT_LEADER, "coordinator is not the leader")
}

// GetCode classifies err. A call that was never sent is Code_UNAVAILABLE. Any other error without a code, such as a
// broken connection or an expired context, is Code_OUTCOME_UNKNOWN, because the peer may have executed the call.
func GetCode(err error) Code {
	if err == nil {
		return Code_OK
	}
	if coded, ok := errors.AsType[*rpc.Error](err); ok {
		return Code(coded.Code)
	}
	switch {
	case errors.Is(err, rpc.ErrOverloaded):
		return Code_OVERLOADED
	case errors.Is(err, rpc.ErrNotSent):
		return Code_UNAVAILABLE
	default:
		return Code_OUTCOME_UNKNOWN
	}
}

// WithCode returns an error that has the message of cause and wraps it, but for which GetCode returns code.
func WithCode(code Code, cause error) error {
	return fmt.Errorf("%w%w", &rpc.Error{Code: int32(code)}, cause)
}

// IsOutcomeUnknown reports whether the call that failed with err may have taken effect, or still may.
func IsOutcomeUnknown(err error) bool {
	code := GetCode(err)
	return code == Code_OUTCOME_UNKNOWN || code == Code_DEADLINE_EXCEEDED || code == Code_INTERNAL
}

// WithoutEffect reclassifies an uncertain failure as Code_UNAVAILABLE, for a step that makes nothing visible.
func WithoutEffect(err error) error {
	if IsOutcomeUnknown(err) {
		return WithCode(Code_UNAVAILABLE, err)
	}
	return err
}

// IsDamage reports whether err says that a replica or a fragment is missing or corrupt, which no retry changes.
func IsDamage(err error) bool {
	code := GetCode(err)
	return code == Code_REPLICA_NOT_FOUND || code == Code_REPLICA_CORRUPT
}

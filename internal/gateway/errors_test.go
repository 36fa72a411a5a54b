package gateway

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

func TestClusterFailuresAreRetryableAndHideAddresses(t *testing.T) {
	for cause, expected := range map[error]s3error.Code{
		client.ErrUnavailable:    s3error.ServiceUnavailable,
		client.ErrFull:           s3error.InsufficientStorage,
		client.ErrUnreadable:     s3error.ServiceUnavailable,
		client.ErrOutcomeUnknown: s3error.ServiceUnavailable,
		client.ErrOverloaded:     s3error.SlowDown,
		errors.New("other"):      s3error.InternalError,
	} {
		actual := translateError(fmt.Errorf("call 127.0.0.1:9004: %w", cause))
		require.Equal(t, expected, actual.Code, cause)
		require.NotContains(t, actual.Message, "127.0.0.1")
	}
}

func TestGuardRefusalWithUnknownOutcomeIsNoDisconnection(t *testing.T) {
	require.True(t, isClientDisconnected(errors.Join(client.ErrOutcomeUnknown, disconnect.ErrDisconnected)))
	refusal := disconnect.GuardError{Cause: errors.New("the access key was revoked")}
	require.False(t, isClientDisconnected(errors.Join(client.ErrOutcomeUnknown, refusal)))
}

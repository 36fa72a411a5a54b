package rpc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallThatStartsAfterFailedDialReportsItsCause(t *testing.T) {
	connection := &clientConnection{writer: newFrameWriter(&callCounter{})}
	connection.failCalls(&connectionFailure{err: fmt.Errorf("%w: %w", ErrNotSent, ErrWrongSecret)})
	for _, callback := range []any{nil, func() {}} {
		call := pendingCall{method: &untypedMethod{}, callback: callback}
		_, err := connection.startCall(expectation{}, rawMessage{}, nil, call)
		require.ErrorIs(t, err, ErrWrongSecret)
		require.ErrorIs(t, err, ErrNotSent)
	}
}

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
		_, err := connection.startCall(rawMessage{}, nil, pendingCall{method: &untypedMethod{}, callback: callback})
		require.ErrorIs(t, err, ErrWrongSecret)
		require.ErrorIs(t, err, ErrNotSent)
	}
}

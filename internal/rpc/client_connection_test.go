package rpc

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

func TestCallThatStartsAfterFailedDialReportsItsCause(t *testing.T) {
	connection := &clientConnection{writer: newFrameWriter(&callCounter{})}
	connection.failCalls(&connectionFailure{err: fmt.Errorf("%w: %w", ErrNotSent, ErrWrongSecret)})
	for _, callback := range []any{nil, func() {}} {
		call := pendingCall{method: &untypedMethod{}, callback: callback}
		_, err := connection.startCall(expectation{}, rawMessage{}, nil, call, sendByWriter)
		require.ErrorIs(t, err, ErrWrongSecret)
		require.ErrorIs(t, err, ErrNotSent)
	}
}

func TestEndOfAConnectionIsNotTheEndOfAStream(t *testing.T) {
	connection := &clientConnection{writer: newFrameWriter(&callCounter{})}
	var failure error
	method := &untypedMethod{invokeCallback: func(_ any, _ Message, _ *buffer.Buffer, err error) { failure = err }}
	call := pendingCall{method: method, callback: func() {}}
	_, err := connection.startCall(expectation{}, rawMessage{}, nil, call, sendByWriter)
	require.NoError(t, err)
	connection.failCalls(&connectionFailure{err: fmt.Errorf("connection failed: %w", io.EOF)})
	require.ErrorIs(t, failure, io.ErrUnexpectedEOF)
	require.NotErrorIs(t, failure, io.EOF)
}

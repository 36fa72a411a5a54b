package rpc

import (
	"bytes"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// startIdleWriter returns a running writer without an owner, and the other end of its TLS connection.
func startIdleWriter(t *testing.T) (writer *frameWriter, reader frameReader, result <-chan error) {
	network, err := NewTLSNetwork(GenerateSecret())
	require.NoError(t, err)
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	writer, results, stopped := newFrameWriter(new(callCounter)), make(chan error, 1), make(chan struct{})
	go func() {
		defer close(stopped)
		connection, err := listener.Accept()
		if err == nil {
			defer connection.Close()
			err = writer.run(connection)
		}
		results <- err
	}()
	connection, err := network.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() {
		writer.close()
		_ = connection.Close()
		<-stopped
	})
	reader = newFrameReader(connection, newFrameWriter(new(callCounter)), new(atomic.Uint64))
	require.NoError(t, reader.readPreamble())
	require.Eventually(t, func() bool { return !isOwned(writer) }, time.Minute, time.Millisecond)
	return writer, reader, results
}

func isOwned(writer *frameWriter) bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.hasOwner
}

func TestDirectWritesToAFullSocketReturnAndKeepTheirOrder(t *testing.T) {
	for name, test := range map[string]struct {
		getBuffer    func(int) *buffer.Buffer
		payloadBytes int
	}{
		"inside TLS":                      {buffer.Get, 50_000},
		"outside TLS":                     {buffer.GetCiphertext, 60_000},
		"inside TLS, with a room check":   {buffer.Get, 400_000},
		"shared pages, with a room check": {buffer.GetCiphertext, 400_000},
	} {
		t.Run(name, func(t *testing.T) {
			writer, reader, _ := startIdleWriter(t)
			var contents [][]byte
			// Nothing reads, so the socket fills up. The last frames wait behind the one that it did not accept.
			for queuedCount := 0; queuedCount < 3; {
				payload := test.getBuffer(test.payloadBytes)
				_, _ = rand.Read(payload.Bytes())
				contents = append(contents, bytes.Clone(payload.Bytes()))
				header := frameHeader{kind: kindResponse, callID: uint64(len(contents))}
				require.NoError(t, writer.enqueueReply(header, rawMessage{}, payload, sendByCaller))
				if payload.Release(); isOwned(writer) {
					queuedCount++
				}
			}
			for index, expected := range contents {
				header, _, err := reader.readFrame()
				require.NoError(t, err)
				require.EqualValues(t, index+1, header.callID)
				payload, err := reader.readPayload(header)
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, payload.Bytes()))
				payload.Release()
			}
		})
	}
}

func TestRepliesOfInlineHandlersShareOneDirectWrite(t *testing.T) {
	writer, reader, _ := startIdleWriter(t)
	const callCount = 10
	for callID := uint64(1); callID <= callCount; callID++ {
		writer.dispatchedCallID.Store(callID)
		header := frameHeader{kind: kindResponse, callID: callID}
		require.NoError(t, writer.enqueueReply(header, rawMessage{}, nil, sendByWriter))
		require.False(t, isOwned(writer))
	}
	writer.flushReplies()
	require.False(t, isOwned(writer))
	require.Zero(t, writer.queuedBytes)
	_, _, err := reader.readFrame()
	require.NoError(t, err)
	require.Equal(t, (callCount-1)*headerBytes, reader.input.Buffered())
}

func TestFailedDirectWriteEndsTheWriter(t *testing.T) {
	writer, _, result := startIdleWriter(t)
	require.NoError(t, writer.connection.Close())
	require.NoError(t, writer.enqueueReply(frameHeader{kind: kindResponse, callID: 1}, rawMessage{}, nil, sendByCaller))
	require.ErrorIs(t, <-result, net.ErrClosed)
}

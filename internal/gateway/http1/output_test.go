package http1

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordingSocket keeps the bytes of each system call.
type recordingSocket struct {
	writes [][]byte
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	return s.WriteWithPrefix(nil, data)
}

func (s *recordingSocket) WriteWithPrefix(prefix, data []byte) (int, error) {
	s.writes = append(s.writes, slices.Concat(prefix, data))
	return len(data), nil
}

func TestOutputCoalescesWritesAndPreservesContent(t *testing.T) {
	for hasPrefixWriter, expectedWriteCount := range map[bool]int{true: 4, false: 6} {
		socket := &recordingSocket{}
		output := output{socket: struct{ io.Writer }{socket}}
		if hasPrefixWriter {
			output.socket = socket
		}
		var expected []byte
		for index, size := range []int{300, 4096, maxPendingBytes, maxPendingBytes, 1, 1 << 20, 0, 7} {
			data := bytes.Repeat([]byte{byte(index + 1)}, size)
			expected = append(expected, data...)
			sentBytes, err := output.Write(data)
			require.NoError(t, err)
			require.Equal(t, size, sentBytes)
			clear(data)
		}
		require.NoError(t, output.flush())
		require.NoError(t, output.flush())
		require.Len(t, socket.writes, expectedWriteCount)
		require.True(t, bytes.Equal(expected, slices.Concat(socket.writes...)))
	}
}

func TestOutputRepeatsItsFirstError(t *testing.T) {
	socket, _ := net.Pipe()
	require.NoError(t, socket.Close())
	output := output{socket: socket}
	for _, size := range []int{maxPendingBytes + 1, 1} {
		_, err := output.Write(make([]byte, size))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	}
	require.ErrorIs(t, output.flush(), io.ErrClosedPipe)
}

package tcp_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/tcp"
)

func connectPair(t *testing.T) (local, remote *tcp.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(dialed.Close(), accepted.Close()) })
	return tcp.NewConn(dialed), tcp.NewConn(accepted)
}

func TestPartialWritesPreserveContent(t *testing.T) {
	expected := make([]byte, 4<<20)
	_, _ = rand.Read(expected)
	for _, prefixBytes := range []int{0, 1, len(expected) / 2, len(expected)} {
		local, remote := connectPair(t)
		require.NoError(t, local.SetWriteBuffer(128<<10))
		var reader errgroup.Group
		var actual []byte
		reader.Go(func() (err error) {
			actual, err = io.ReadAll(remote)
			return err
		})
		writtenBytes, err := local.WriteWithPrefix(expected[:prefixBytes], expected[prefixBytes:])
		require.NoError(t, errors.Join(err, local.CloseWrite(), reader.Wait()))
		require.Equal(t, len(expected), writtenBytes)
		require.True(t, bytes.Equal(expected, actual), "prefix of %d bytes", prefixBytes)
	}
}

func TestTimedOutWriteCountsItsBytes(t *testing.T) {
	local, remote := connectPair(t)
	require.NoError(t, local.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
	writtenBytes, err := local.WriteWithPrefix([]byte("prefix"), make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, local.CloseWrite())
	received, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.Equal(t, writtenBytes, len(received))
}

func TestErrorsMatchPackageNet(t *testing.T) {
	local, remote := connectPair(t)
	require.NoError(t, errors.Join(remote.SetLinger(0), remote.Close()))
	_, err := remote.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = local.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.ErrorContains(t, err, "read tcp "+local.LocalAddr().String())
	_, err = local.Write(make([]byte, 1))
	require.ErrorIs(t, err, syscall.EPIPE)
}

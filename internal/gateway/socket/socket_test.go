package socket

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newPipe(t *testing.T) (*Conn, net.Conn) {
	server, peer := net.Pipe()
	t.Cleanup(func() { server.Close() })
	return &Conn{transport: genericTransport{server}, idleTimeout: time.Minute}, peer
}

func TestWriteTimesOutOnlyWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peer := newPipe(t)
		lastRead := make(chan time.Time, 1)
		go func() {
			for range 100 {
				time.Sleep(59 * time.Second)
				_, _ = peer.Read(make([]byte, 1))
			}
			lastRead <- time.Now()
		}()
		sentBytes, err := conn.Write(make([]byte, 101))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, 100, sentBytes)
		require.InDelta(t, 67.5, time.Since(<-lastRead).Seconds(), 7.5)
	})
}

func TestPrefixIsSentButNotCounted(t *testing.T) {
	conn, peer := newPipe(t)
	received := make(chan []byte)
	go func() {
		content, _ := io.ReadAll(peer)
		received <- content
	}()
	sentBytes, err := conn.WriteWithPrefix([]byte("long header "), []byte("content"))
	require.NoError(t, err)
	require.Equal(t, len("content"), sentBytes)
	require.NoError(t, conn.Close())
	require.Equal(t, "long header content", string(<-received))
}

package socket

import (
	"bytes"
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
	return &Conn{Conn: server, idleTimeout: time.Minute}, peer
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

func TestBatchPreservesContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peer := newPipe(t)
		conn.BeginBatch()
		// The pipe has no buffer and no reader yet, so this write returns only because it is deferred.
		expected := []byte("header")
		_, err := conn.Write(expected)
		require.NoError(t, err)

		received := make(chan []byte)
		go func() {
			content, _ := io.ReadAll(peer)
			received <- content
		}()
		for index, size := range []int{4096, maxBatchBytes, maxBatchBytes, 1, 1 << 20, 0, 7} {
			data := bytes.Repeat([]byte{byte(index)}, size)
			expected = append(expected, data...)
			sentBytes, err := conn.Write(data)
			require.NoError(t, err)
			require.Equal(t, size, sentBytes)
			clear(data)
		}
		require.NoError(t, conn.EndBatch())
		require.NoError(t, conn.Close())
		require.True(t, bytes.Equal(expected, <-received))
	})
}

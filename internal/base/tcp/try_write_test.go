//go:build unix

package tcp_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/tcp"
)

func TestTryWriteCountsExactlyTheBytesThatThePeerReceives(t *testing.T) {
	for name, tryWrite := range map[string]func(*tcp.Conn, []byte, []byte) (int, error){
		"copy": (*tcp.Conn).TryWrite, "pages": (*tcp.Conn).TryWritePages,
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			sender, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			receiver, err := listener.Accept()
			require.NoError(t, err)
			defer receiver.Close()
			content := make([]byte, 64<<20)
			_, _ = rand.Read(content)

			sentBytes, err := tryWrite(tcp.NewConn(sender), content[:100], content[100:])
			require.NoError(t, err)
			require.Positive(t, sentBytes)
			require.Less(t, sentBytes, len(content))
			require.NoError(t, sender.Close())
			received, err := io.ReadAll(receiver)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[:sentBytes], received))
		})
	}
}

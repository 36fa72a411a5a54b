//go:build linux || darwin

package tcp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkIsDisconnected(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	defer connection.Close()
	wrapped := NewConn(connection)
	b.ReportAllocs()
	for b.Loop() {
		if wrapped.IsDisconnected() {
			b.Fatal("an open connection counts as disconnected")
		}
	}
}

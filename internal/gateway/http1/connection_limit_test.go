package http1

import (
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestLoweredLimitEvictsAnIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := rpctest.NewFabric().NewHost("host")
		listener, err := host.Listen("host:1")
		require.NoError(t, err)
		server := &Server{
			HeaderTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler), MaxConnections: 100,
			GetConnectionLimit: func() int64 { return 2 },
		}
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)

		var connections []net.Conn
		for range 3 {
			connection, err := host.Dial(t.Context(), "host:1")
			require.NoError(t, err)
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
			connections = append(connections, connection)
		}
		for index, expected := range []error{io.EOF, os.ErrDeadlineExceeded} {
			_, err = connections[index].Read(make([]byte, 1))
			require.ErrorIs(t, err, expected)
		}
	})
}

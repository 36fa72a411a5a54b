package http1

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestDrainingServerAnnouncesTheCloseOfEachConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDraining atomic.Bool
		server := &Server{
			Handler: http.HandlerFunc(serveTestRequest), Logger: slog.New(slog.DiscardHandler),
			IdleTimeout: time.Hour, HeaderTimeout: time.Minute, BodyIdleTimeout: time.Minute,
			ShutdownTimeout: time.Minute, MaxHeaderBytes: testMaxHeaderBytes, IsDraining: isDraining.Load,
		}
		host := rpctest.NewFabric().NewHost("host")
		listener, err := host.Listen("server")
		require.NoError(t, err)
		var group sync.WaitGroup
		defer group.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		group.Go(func() { server.Serve(ctx, listener) })

		// The first connection predates the drain, and the second begins during it.
		for _, drainStates := range [][]bool{{false, false, true}, {true}} {
			socket, err := host.Dial(ctx, "server")
			require.NoError(t, err)
			reader := bufio.NewReader(socket)
			for _, expectsClose := range drainStates {
				isDraining.Store(expectsClose)
				time.Sleep(time.Second)
				fmt.Fprint(socket, "PUT /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\n\r\nphoto")
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				body, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, "photo", string(body))
				require.Equal(t, expectsClose, response.Close)
			}
			_, err = reader.ReadByte()
			require.ErrorIs(t, err, io.EOF)
			require.NoError(t, socket.Close())
		}
	})
}

package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/gateway/http1"
	"github.com/zalvora/zalstore/internal/gateway/socket"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// startRequest sends a put of 400 KB and the start of another request. It returns the context of the put's handler,
// which has read the body and responds once finish is called.
func startRequest(t *testing.T, listener net.Listener, connection net.Conn) (_ context.Context, finish func()) {
	const bodyBytes = 400_000
	contexts, finished := make(chan context.Context), make(chan struct{})
	server := &http1.Server{
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			assert.NoError(t, err)
			contexts <- request.Context()
			<-finished
		}),
		IdleTimeout: time.Hour, HeaderTimeout: time.Hour, BodyIdleTimeout: time.Hour,
		MaxHeaderBytes: maxRequestHeaderBytes, Logger: slog.New(slog.DiscardHandler),
	}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	finish = sync.OnceFunc(func() { close(finished) })
	t.Cleanup(serving.Wait)
	t.Cleanup(finish)
	_, err := fmt.Fprintf(connection, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s",
		bodyBytes, make([]byte, bodyBytes))
	require.NoError(t, err)
	ctx := <-contexts
	_, err = io.WriteString(connection, "GET")
	require.NoError(t, err)
	require.NoError(t, disconnect.Check(ctx))
	return ctx, finish
}

func TestHandlerDetectsEveryKindOfDisconnect(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	for name, endConnection := range map[string]func(*net.TCPConn) error{
		"close":      (*net.TCPConn).Close,
		"half-close": (*net.TCPConn).CloseWrite,
		"reset": func(connection *net.TCPConn) error {
			_ = connection.SetLinger(0)
			return connection.Close()
		},
	} {
		for _, usesTLS := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, TLS %t", name, usesTLS), func(t *testing.T) {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				listener = &socket.Listener{Listener: listener, IdleTimeout: time.Hour}
				transport, err := net.Dial("tcp", listener.Addr().String())
				require.NoError(t, err)
				defer transport.Close()
				connection := transport
				if usesTLS {
					listener = tls.NewListener(listener, certificateSource.TLS)
					connection = tls.Client(transport, &tls.Config{InsecureSkipVerify: true})
				}
				ctx, finish := startRequest(t, listener, connection)
				require.NoError(t, endConnection(transport.(*net.TCPConn)))
				require.Eventually(t, func() bool { return disconnect.Check(ctx) != nil }, time.Minute,
					time.Millisecond)
				require.ErrorIs(t, disconnect.Check(ctx), disconnect.ErrDisconnected)
				if finish(); name == "half-close" {
					response, err := http.ReadResponse(bufio.NewReader(connection), nil)
					require.NoError(t, err)
					require.NoError(t, response.Body.Close())
				}
			})
		}
	}
}

func TestCloseOfAnInMemoryConnectionArrivesLikeData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		listener, err := fabric.NewHost("gateway").Listen("gateway:1")
		require.NoError(t, err)
		connection, err := fabric.NewHost("sender").Dial(t.Context(), "gateway:1")
		require.NoError(t, err)
		ctx, _ := startRequest(t, &socket.Listener{Listener: listener, IdleTimeout: time.Hour}, connection)

		fabric.SetDelay("sender", "gateway", time.Second)
		require.NoError(t, connection.Close())
		require.NoError(t, disconnect.Check(ctx), "before the delay")
		fabric.Block("sender", "gateway")
		time.Sleep(time.Second)
		require.NoError(t, disconnect.Check(ctx), "while the link is blocked")
		fabric.Unblock("sender", "gateway")
		require.ErrorIs(t, disconnect.Check(ctx), disconnect.ErrDisconnected)
	})
}

package http1

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// halfClosingListener gives in-memory connections the CloseWrite of a socket, without its effect.
type halfClosingListener struct{ net.Listener }

type halfClosingConnection struct{ net.Conn }

func (l halfClosingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return halfClosingConnection{connection}, err
}

func (halfClosingConnection) CloseWrite() error { return nil }

// startUnreadPut sends the header of a put whose handler ignores the body.
func startUnreadPut(t *testing.T, contentLength int) net.Conn {
	host := rpctest.NewFabric().NewHost("host")
	listener, err := host.Listen("server")
	require.NoError(t, err)
	var server sync.WaitGroup
	server.Go(func() { serveWithPackage(t.Context(), halfClosingListener{listener}) })
	t.Cleanup(server.Wait)
	socket, err := host.Dial(t.Context(), "server")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	fmt.Fprintf(socket, "PUT / HTTP/1.1\r\nHost: h\r\nExpect: other\r\nContent-Length: %d\r\n\r\n", contentLength)
	return socket
}

// Many clients read the response only after they have sent the whole body.
func TestSlowUnreadBodyIsAcceptedToItsEnd(t *testing.T) {
	const pieceCount = 20
	for contentLength, isClosed := range map[int]bool{400_000: false, 20_000_000: true} {
		synctest.Test(t, func(t *testing.T) {
			socket := startUnreadPut(t, contentLength)
			for range pieceCount {
				time.Sleep(time.Second)
				_, err := io.WriteString(socket, strings.Repeat("x", contentLength/pieceCount))
				require.NoError(t, err)
			}
			reader := bufio.NewReader(socket)
			for requestCount := range 2 {
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, http.StatusOK, response.StatusCode)
				require.Equal(t, isClosed, response.Close)
				if isClosed || requestCount > 0 {
					return
				}
				fmt.Fprint(socket, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
			}
		})
	}
}

func TestUnreadBodyHoldsAConnectionForABoundedTime(t *testing.T) {
	for _, contentLength := range []int{400_000, 20_000_000} {
		synctest.Test(t, func(t *testing.T) {
			socket, startTime := startUnreadPut(t, contentLength), time.Now()
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				require.LessOrEqual(t, time.Since(startTime), maxLingerDuration+time.Second)
				_, err = io.WriteString(socket, "x")
			}
			require.GreaterOrEqual(t, time.Since(startTime), maxLingerDuration)
		})
	}
}

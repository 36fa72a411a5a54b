// Package http1 serves an http.Handler over HTTP/1.1 with one goroutine per connection. The server of net/http is not
// used, because it starts a second goroutine and makes an additional read for each request, only to notice a
// disconnected client (journal/http-server.md). Here a handler notices that when it reads or writes, or through
// disconnect.Check, and its context ends only when the server stops. After it has returned, a handler may keep the
// strings of a request, but nothing else.
package http1

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const acceptRetryDelay = 100 * time.Millisecond

// Server is the configuration of Serve. All fields but MaxConnections and the functions are required.
type Server struct {
	Handler http.Handler
	// IdleTimeout bounds the wait for the first byte of a request, and HeaderTimeout the rest of its header.
	IdleTimeout   time.Duration
	HeaderTimeout time.Duration
	// BodyIdleTimeout is how long a read of a request's body may receive no byte.
	BodyIdleTimeout time.Duration
	// ShutdownTimeout is how long the requests in progress may continue after Serve's context has ended.
	ShutdownTimeout time.Duration
	MaxHeaderBytes  int64
	Logger          *slog.Logger
	// FormatRefusalHeader returns a further header line for the response to a request that never reaches Handler.
	FormatRefusalHeader func() string
	// IsDraining reports whether a shutdown is imminent. Each response then announces the close of its connection, so
	// that no client sends a request on a connection that the shutdown is closing.
	IsDraining func() bool
	// MaxConnections, if not 0, bounds the connections. A further one replaces another, or is closed at once if all are
	// under ProtectConnection. While those that have been under it are near the limit, none is kept alive.
	MaxConnections int64
	// GetConnectionLimit, if it is set, can lower MaxConnections while the server runs.
	GetConnectionLimit func() int64

	connections connectionTable
	// connectionLimit is the limit that applied to the last new connection.
	connectionLimit     atomic.Int64
	handshakeFailureLog rate.Sometimes
}

func (s *Server) allowsKeepAlive() bool {
	limit := s.connectionLimit.Load()
	isNearLimit := limit > 0 && s.connections.provenCount.Load() >= limit-limit/32
	return !isNearLimit && (s.IsDraining == nil || !s.IsDraining())
}

// Serve accepts connections until ctx ends. It then closes listener and the idle connections, and returns when the
// requests in progress have finished.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	requestContext, abortRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer abortRequests()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()

	var connections sync.WaitGroup
	s.handshakeFailureLog.Interval = time.Minute
	limitLog := rate.Sometimes{Interval: time.Second}
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err != nil {
			s.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		limit := s.MaxConnections
		if s.GetConnectionLimit != nil {
			limit = min(limit, s.GetConnectionLimit())
		}
		s.connectionLimit.Store(limit)
		slot, isAtLimit := s.connections.add(socket, limit)
		if isAtLimit {
			limitLog.Do(func() { s.Logger.Warn("closing connections at the limit", "max_connections", limit) })
		}
		if slot == nil {
			_ = socket.Close()
			continue
		}
		connections.Go(func() {
			defer slot.release()
			newConnection(s, socket, slot).serveRequests(ctx, requestContext)
		})
	}
	defer time.AfterFunc(s.ShutdownTimeout, func() {
		s.Logger.Warn("closing unfinished requests", "timeout", s.ShutdownTimeout)
		abortRequests()
	}).Stop()
	connections.Wait()
}

package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/zalvora/zalstore/internal/base/disconnect"
)

// After a response, input that nobody needs is read until it pauses for lingerTimeout, for at most maxLingerDuration.
// Unread input makes the kernel reset the connection, and a client that is still sending then never reads the response.
const (
	lingerTimeout     = 2 * time.Second
	maxLingerDuration = 30 * time.Second
)

type connection struct {
	server        *Server
	socket        net.Conn
	slot          *connectionSlot
	tlsState      *tls.ConnectionState
	remoteAddress string
	// reader reads from limiter, which bounds the size of a request's header and reads from input.
	input   timedReader
	limiter io.LimitedReader
	reader  *bufio.Reader
	output  output
	// Whoever clears isIdle decides whether the connection serves another request or is closed by a shutdown.
	isIdle     atomic.Bool
	isStopping atomic.Bool
}

// requestError is the refusal of a request that never reaches the handler.
type requestError struct {
	statusCode int
	message    string
}

func (e *requestError) Error() string {
	return e.message
}

func newConnection(server *Server, socket net.Conn, slot *connectionSlot) *connection {
	c := &connection{
		server: server, socket: socket, slot: slot, input: timedReader{socket: socket}, output: output{socket: socket},
	}
	c.limiter.R, c.remoteAddress = &c.input, socket.RemoteAddr().String()
	c.output.transport, _ = getTransport(socket).(pollableTransport)
	c.reader = bufio.NewReader(&c.limiter)
	return c
}

// serveRequests starts no request after acceptContext has ended, and closes the socket when ctx does.
func (c *connection) serveRequests(acceptContext, ctx context.Context) {
	if detector, ok := getTransport(c.socket).(disconnect.Detector); ok {
		ctx = disconnect.WithDetector(ctx, detector)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.socket.Close()
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	defer context.AfterFunc(acceptContext, func() {
		if c.isStopping.Store(true); c.isIdle.Swap(false) {
			_ = c.socket.Close()
		}
	})()
	defer func() {
		if value := recover(); value != nil && value != any(http.ErrAbortHandler) {
			c.server.Logger.Error("handler panicked", "value", value, "stack", string(debug.Stack()))
		}
	}()

	for timeout := c.server.HeaderTimeout; c.waitForRequest(timeout); timeout = c.server.IdleTimeout {
		if !c.serveRequest(ctx) {
			return
		}
	}
}

// getTransport returns the connection below TLS, if socket uses that.
func getTransport(socket net.Conn) net.Conn {
	if session, ok := socket.(*tls.Conn); ok {
		return session.NetConn()
	}
	return socket
}

// serveRequest reports whether the connection can serve another request.
func (c *connection) serveRequest(ctx context.Context) bool {
	exchange := acquireExchange()
	defer exchange.release()
	request, err := c.readRequest(&exchange.plainRequest)
	if refusal, ok := errors.AsType[*requestError](err); ok {
		c.server.sendRefusal(c.socket, refusal)
	}
	if err != nil {
		return false
	}
	*request = *request.WithContext(ctx) // Overwriting keeps the copy off the heap.
	exchange.response.begin(c, request)
	c.server.Handler.ServeHTTP(&exchange.response, request)
	c.slot.endProtection()
	isReusable := exchange.response.finish()
	if !isReusable {
		closeGracefully(c.socket)
	}
	return isReusable
}

// waitForRequest reports whether the first byte of a request has arrived.
func (c *connection) waitForRequest(timeout time.Duration) bool {
	if c.isIdle.Store(true); c.isStopping.Load() {
		return false
	}
	c.limiter.N = c.server.MaxHeaderBytes + int64(c.reader.Size())
	c.input.setTotalTimeout(timeout)
	err := c.skipEmptyLines()
	if record, ok := errors.AsType[tls.RecordHeaderError](err); ok && record.Conn != nil {
		c.server.sendRefusal(record.Conn, &requestError{http.StatusBadRequest, "this port serves HTTPS, not HTTP"})
	}
	if err != nil {
		c.logHandshakeFailure(err)
	}
	return c.isIdle.Swap(false) && err == nil
}

// logHandshakeFailure ignores connections that either side merely closed, as health checks do.
func (c *connection) logHandshakeFailure(err error) {
	session, isTLS := c.socket.(*tls.Conn)
	if isTLS && !session.ConnectionState().HandshakeComplete && !errors.Is(err, io.EOF) &&
		!errors.Is(err, net.ErrClosed) &&
		!errors.Is(err, syscall.ECONNRESET) {
		c.server.handshakeFailureLog.Do(func() {
			c.server.Logger.Warn("handshake failed", "peer", c.remoteAddress, "error", err)
		})
	}
}

// skipEmptyLines consumes the line breaks that some clients send after a body (RFC 9112, section 2.2).
func (c *connection) skipEmptyLines() error {
	for {
		next, err := c.reader.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = c.reader.Discard(1)
	}
}

// readRequest adds the checks that http.ReadRequest leaves to a server.
func (c *connection) readRequest(plain *plainRequest) (*http.Request, error) {
	c.input.setTotalTimeout(c.server.HeaderTimeout)
	request, err := c.parseRequest(plain)
	_, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case c.limiter.N == 0:
		return nil, &requestError{
			http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("request header exceeds %d bytes", c.server.MaxHeaderBytes),
		}
	case errors.Is(err, errTooManyFields):
		return nil, &requestError{http.StatusRequestHeaderFieldsTooLarge, err.Error()}
	case isNetworkError || errors.Is(err, os.ErrDeadlineExceeded):
		return nil, err
	case err != nil:
		return nil, &requestError{http.StatusBadRequest, err.Error()}
	case request.ProtoMajor != 1:
		return nil, &requestError{http.StatusHTTPVersionNotSupported, "protocol is " + request.Proto + ", expected HTTP/1.1"}
	case request.Host == "" && request.ProtoMinor > 0 || !httpguts.ValidHostHeader(request.Host):
		return nil, &requestError{http.StatusBadRequest, "Host header is missing or malformed"}
	}
	c.limiter.N = math.MaxInt64
	if session, ok := c.socket.(*tls.Conn); ok && c.tlsState == nil {
		c.tlsState = new(session.ConnectionState())
	}
	request.TLS, request.RemoteAddr = c.tlsState, c.remoteAddress
	if request.Body != http.NoBody {
		c.input.setIdleTimeout(c.server.BodyIdleTimeout)
	} else if expectsContinue(request) {
		// HTTP allows omitting this response for an empty body, but botocore then misparses the next one.
		err = c.sendContinue()
	}
	return request, err
}

func (c *connection) parseRequest(plain *plainRequest) (*http.Request, error) {
	if request := plain.readBuffered(c.reader); request != nil {
		return request, nil
	}
	return readUnusualRequest(c.reader, &c.limiter)
}

func (c *connection) sendContinue() error {
	_, err := io.WriteString(c.socket, "HTTP/1.1 100 Continue\r\n\r\n")
	return err
}

func (s *Server) sendRefusal(socket net.Conn, refusal *requestError) {
	var header string
	if s.FormatRefusalHeader != nil {
		header = s.FormatRefusalHeader() + lineEnd
	}
	fmt.Fprintf(socket, "HTTP/1.1 %d %s\r\nContent-Type: text/plain; charset=utf-8\r\nX-Content-Type-Options: "+
		"nosniff\r\nConnection: close\r\n%s\r\n%s\n",
		refusal.statusCode, http.StatusText(refusal.statusCode), header, refusal.message)
	closeGracefully(socket)
}

func closeGracefully(socket net.Conn) {
	if closer, ok := socket.(interface{ CloseWrite() error }); ok && closer.CloseWrite() == nil {
		input := &timedReader{socket: socket}
		discardInput(input, func() { _, _ = io.Copy(io.Discard, input) })
	}
}

// discardInput lets discard, which reads from input, continue for as long as bytes keep arriving.
func discardInput(input *timedReader, discard func()) {
	defer time.AfterFunc(maxLingerDuration, func() { _ = input.socket.Close() }).Stop()
	input.setIdleTimeout(lingerTimeout)
	discard()
}

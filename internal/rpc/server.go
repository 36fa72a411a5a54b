package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// MaxActiveCalls and maxActiveRequestBytes bound the calls of a server, each until its reply is queued. They refuse
	// control calls too, so the bounds of the handlers must be lower.
	MaxActiveCalls        = 1 << 18
	maxActiveRequestBytes = 512 << 20

	handshakeTimeout = 10 * time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

// requestHandler consumes one request, payload included, and eventually finishes call. An error ends the connection.
type requestHandler func(ctx context.Context, call serverCall, message []byte, reader frameReader) error

// Server dispatches the calls that arrive on a listener. Handlers may be added while it is serving.
type Server struct {
	logger              *slog.Logger
	handshakeFailureLog rate.Sometimes
	// address is empty unless SetIdentity has been called.
	address            string
	getClusterID       func() uint64
	handlers           [256]atomic.Pointer[requestHandler]
	activeCallCount    callCounter
	activeRequestBytes atomic.Int64
	goroutines         sync.WaitGroup
}

// NewServer returns a server without handlers.
func NewServer(logger *slog.Logger) *Server {
	return &Server{logger: logger, handshakeFailureLog: rate.Sometimes{Interval: time.Minute}}
}

// Serve accepts connections until ctx is done. It then closes listener and all connections, and returns after every
// handler has.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	defer s.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			s.goroutines.Go(func() { s.serveConnection(ctx, connection) })
		case ctx.Err() != nil || errors.Is(err, net.ErrClosed):
			return
		default:
			s.logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) serveConnection(serverContext context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(context.WithValue(serverContext, peerAddressKey{}, connection.RemoteAddr().String()))
	defer cancel()
	writer := newFrameWriter(&s.activeCallCount)
	context.AfterFunc(ctx, func() {
		writer.close()
		_ = connection.Close()
	})
	_ = connection.SetReadDeadline(time.Now().Add(handshakeTimeout))
	s.goroutines.Go(func() {
		defer cancel()
		_ = writer.run(connection)
	})
	reader := newFrameReader(connection, writer, new(atomic.Uint64))
	reader.reportsProgress = true
	err := reader.readPreamble()
	// A check of the port closes its connection without a byte.
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, errWireVersion) && serverContext.Err() == nil {
		s.handshakeFailureLog.Do(func() { s.logger.Warn("handshake failed", "peer", connection.RemoteAddr(), "error", err) })
	}
	_ = connection.SetReadDeadline(time.Time{})
	ctx = context.WithValue(ctx, peerRoleKey{}, getCallerRole(connection))
	var expected expectation
	for err == nil {
		err = s.dispatchFrame(ctx, reader, writer, &expected)
	}
	if errors.Is(err, errWireVersion) {
		s.logger.Warn("connection refused", "peer", connection.RemoteAddr(), "error", err)
	}
	s.logger.Debug("connection ended", "peer", connection.RemoteAddr(), "error", err)
}

func (s *Server) dispatchFrame(
	ctx context.Context, reader frameReader, writer *frameWriter, expected *expectation,
) error {
	header, message, err := reader.readFrame()
	if err != nil {
		return err
	}
	if header.kind == kindPing {
		return errors.Join(writer.enqueue(frameHeader{kind: kindPong}, nil, nil), reader.discardPayload(header))
	}
	if header.kind != kindRequest {
		return fmt.Errorf("frame of kind %d is not a request", header.kind)
	}
	if header.methodID == expectationMethodID {
		return errors.Join((*identityMessage)(expected).UnmarshalVT(message), reader.discardPayload(header))
	}
	handler := s.handlers[header.methodID].Load()
	if !s.isExpected(expected, handler != nil) {
		return errors.Join(s.refuseCall(writer, header.callID), reader.discardPayload(header))
	}
	call := serverCall{server: s, writer: writer, header: header}
	if header.callID != 0 {
		writer.dispatchedCallID.Store(header.callID)
	}
	writer.writeWindow.callCount.Add(1)
	callCount := s.activeCallCount.Add(1)
	requestBytes := s.activeRequestBytes.Add(call.getRequestBytes())
	// Small requests are exempt from the byte limit, so that payload cannot crowd out control calls.
	isLarge := header.payloadBytes > 0 || header.messageBytes > reader.input.Size()
	switch refusal := checkCaller(ctx, header.methodID); {
	case refusal != nil:
		call.finish(nil, nil, refusal)
	case header.callID != 0 && (callCount > MaxActiveCalls || isLarge && requestBytes > maxActiveRequestBytes):
		call.finish(nil, nil, ErrOverloaded)
	case handler == nil:
		call.finish(nil, nil, newUnimplementedError(header.methodID))
	default:
		return (*handler)(ctx, call, message, reader)
	}
	return reader.discardPayload(header)
}

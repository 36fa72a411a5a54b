package rpc

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// serverCall is a received request. It must be finished exactly once.
type serverCall struct {
	server *Server
	writer *frameWriter
	header frameHeader
	// replyMode applies if the reply's payload is ciphertext.
	replyMode payloadMode
	sendMode  sendMode
	// reservedBytes is the call's part of the replyWindow.
	reservedBytes int
}

func (c serverCall) getRequestBytes() int64 {
	return int64(c.header.messageBytes + c.header.payloadBytes)
}

func (c serverCall) finish(response Message, payload *buffer.Buffer, err error) {
	c.server.activeCallCount.Add(-1)
	c.writer.writeWindow.callCount.Add(-1)
	c.server.activeRequestBytes.Add(-c.getRequestBytes())
	if c.reservedBytes > 0 {
		defer c.writer.releaseReplySpace(c.reservedBytes)
	}
	if c.header.callID == 0 {
		return
	}
	header := frameHeader{kind: kindResponse, callID: c.header.callID, payloadMode: c.replyMode}
	// Only the server's own refusal promises that no handler ran, so a wrapped ErrOverloaded must not match.
	if err == ErrOverloaded { //nolint:errorlint // See above.
		header.kind, response, payload = kindOverloaded, nil, nil
	} else if err != nil {
		header.kind, response, payload = kindError, newErrorMessage(err), nil
	}
	if err := c.writer.enqueueReply(header, response, payload, c.sendMode); err != nil {
		// The handler has run, so the caller must see an unknown outcome, not a refusal.
		c.server.logger.Debug("reply dropped", "method", c.header.methodID, "error", err)
		c.writer.close()
	}
}

// Reply completes one call. Exactly one of its methods must be called, once, from any goroutine. None blocks.
type Reply[Response Message] struct {
	call serverCall
}

// WithDirectWrite returns a reply that the calling goroutine may write to the socket itself, without waiting for the
// peer. That takes a system call, so the caller should hold no mutex and have no other work.
func (r Reply[Response]) WithDirectWrite() Reply[Response] {
	r.call.sendMode = sendByCaller
	return r
}

// Send encodes response before it returns, and takes its own reference to payload, which may be nil.
func (r Reply[Response]) Send(response Response, payload *buffer.Buffer) {
	r.call.finish(response, payload, nil)
}

// SendWithoutMAC is Send for a caller that authenticates ciphertext itself: the network can alter such a payload.
func (r Reply[Response]) SendWithoutMAC(response Response, payload *buffer.Buffer) {
	r.call.replyMode = payloadWithoutMAC
	r.Send(response, payload)
}

// Fail sends err, which must not be nil.
func (r Reply[Response]) Fail(err error) {
	r.call.finish(nil, nil, err)
}

// HandleInline serves the method on the connection's read goroutine, in arrival order, so handler must not block.
// handler owns one reference to payload. ctx is done when the connection ends; a caller's own cancellation is not
// transmitted, so every handler bounds its own waiting time.
func (m Method[Request, Response]) HandleInline(
	server *Server,
	handler func(ctx context.Context, request Request, payload *buffer.Buffer, reply Reply[Response]),
) {
	dispatch := requestHandler(func(ctx context.Context, call serverCall, message []byte, reader frameReader) error {
		request := m.newRequest()
		if err := request.UnmarshalVT(message); err != nil {
			call.finish(nil, nil, fmt.Errorf("decode request: %w", err))
			return reader.discardPayload(call.header)
		}
		payload, err := reader.readPayload(call.header)
		if err != nil {
			call.writer.close() // A reply would race with the end of the connection.
			call.finish(nil, nil, err)
			return err
		}
		handler(ctx, request, payload, Reply[Response]{call: call})
		return nil
	})
	if !server.handlers[m.id].CompareAndSwap(nil, &dispatch) {
		panic(fmt.Sprintf("rpc: method %s reuses ID %d", m.name, m.id))
	}
}

// HandleWithPayload serves each call on its own goroutine. The request's payload is released when handler returns,
// and handler gives up one reference to the payload that it returns.
func (m Method[Request, Response]) HandleWithPayload(
	server *Server,
	handler func(ctx context.Context, request Request, payload *buffer.Buffer) (Response, *buffer.Buffer, error),
) {
	m.HandleInline(server, func(ctx context.Context, request Request, payload *buffer.Buffer, reply Reply[Response]) {
		server.goroutines.Go(func() {
			response, responsePayload, err := handler(ctx, request, payload)
			reply.WithDirectWrite().call.finish(response, responsePayload, err)
			responsePayload.Release()
			payload.Release()
		})
	})
}

// Handle is HandleWithPayload for a method without payload.
func (m Method[Request, Response]) Handle(
	server *Server, handler func(ctx context.Context, request Request) (Response, error),
) {
	m.HandleWithPayload(server,
		func(ctx context.Context, request Request, _ *buffer.Buffer) (Response, *buffer.Buffer, error) {
			response, err := handler(ctx, request)
			return response, nil, err
		})
}

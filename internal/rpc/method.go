package rpc

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/buffer"
)

// Method describes a remote procedure. Request and Response are pointer types.
type Method[Request, Response Message] struct {
	id          uint8
	name        string
	class       Class
	newRequest  func() Request
	newResponse func() Response
}

type messagePointer[T any] interface {
	*T
	Message
}

// NewMethod returns the method with the given wire ID.
func NewMethod[RequestValue, ResponseValue any, Request messagePointer[RequestValue], Response messagePointer[ResponseValue]](
	id uint8, name string, class Class,
) Method[Request, Response] {
	return Method[Request, Response]{
		id: id, name: name, class: class,
		newRequest:  func() Request { return new(RequestValue) },
		newResponse: func() Response { return new(ResponseValue) },
	}
}

// Call is a started call.
type Call struct {
	connection *clientConnection
	id         uint64
}

// Cancel abandons the call, which the peer may still execute. It reports whether that prevented the callback.
func (c Call) Cancel() bool {
	return c.connection != nil && c.connection.removeCall(c.id) != nil
}

type typedReceiver[Response Message] struct {
	methodName string
	address    string
	response   Response
	callback   func(Response, *buffer.Buffer, error)
}

func (r *typedReceiver[Response]) decodeResponse(encoded []byte) error {
	return r.response.UnmarshalVT(encoded)
}

func (r *typedReceiver[Response]) deliverReply(payload *buffer.Buffer, err error) {
	if err != nil {
		var zero Response
		r.callback(zero, nil, wrapCallError(r.methodName, r.address, err))
		return
	}
	r.callback(r.response, payload, nil)
}

func wrapCallError(methodName, address string, err error) error {
	return fmt.Errorf("%s at %s: %w", methodName, address, err)
}

func (m Method[Request, Response]) enqueueRequest(peer Peer, request Request, payload *buffer.Buffer, receiver replyReceiver) (Call, error) {
	transferBytes := payload.Len() + peer.replyBytes
	connection, err := peer.endpoint.getConnection(m.class, transferBytes)
	if err != nil {
		return Call{}, err
	}
	callID, err := connection.startCall(m.id, request, payload, pendingCall{receiver: receiver, transferBytes: transferBytes})
	return Call{connection: connection, id: callID}, err
}

// Start queues a call without blocking. It encodes request before it returns and takes its own reference to payload,
// which may be nil and may still be read after the call has completed or was cancelled.
//
// Unless Cancel prevents it, callback runs exactly once, either within Start or on a connection's goroutine, so it
// must not block. It owns one reference to the reply's payload.
func (m Method[Request, Response]) Start(
	peer Peer, request Request, payload *buffer.Buffer, callback func(Response, *buffer.Buffer, error),
) Call {
	receiver := &typedReceiver[Response]{methodName: m.name, address: peer.endpoint.address, response: m.newResponse(), callback: callback}
	call, err := m.enqueueRequest(peer, request, payload, receiver)
	if err != nil {
		receiver.deliverReply(nil, err)
	}
	return call
}

// Send is Start for a request that gets no reply and may be lost. The receiver's limits on active calls do not apply
// to it, so its handler must run inline.
func (m Method[Request, Response]) Send(peer Peer, request Request, payload *buffer.Buffer) error {
	if _, err := m.enqueueRequest(peer, request, payload, nil); err != nil {
		return wrapCallError(m.name, peer.endpoint.address, err)
	}
	return nil
}

// CallWithPayload is Start that waits for the reply or for ctx. The caller releases the returned payload.
func (m Method[Request, Response]) CallWithPayload(
	ctx context.Context, peer Peer, request Request, payload *buffer.Buffer,
) (Response, *buffer.Buffer, error) {
	var result struct {
		response Response
		payload  *buffer.Buffer
		err      error
		// isClaimed is set by whichever comes first, the reply or the end of ctx.
		isClaimed atomic.Bool
	}
	done := make(chan struct{})
	call := m.Start(peer, request, payload, func(response Response, responsePayload *buffer.Buffer, err error) {
		if result.isClaimed.Swap(true) {
			responsePayload.Release()
			return
		}
		result.response, result.payload, result.err = response, responsePayload, err
		close(done)
	})
	select {
	case <-done:
	case <-ctx.Done():
		if !result.isClaimed.Swap(true) {
			call.Cancel()
			return result.response, nil, wrapCallError(m.name, peer.endpoint.address, context.Cause(ctx))
		}
		<-done
	}
	return result.response, result.payload, result.err
}

// Call is CallWithPayload for a method without payload.
func (m Method[Request, Response]) Call(ctx context.Context, peer Peer, request Request) (Response, error) {
	response, payload, err := m.CallWithPayload(ctx, peer, request, nil)
	payload.Release()
	return response, err
}

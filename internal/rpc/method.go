package rpc

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
)

// Method describes a remote procedure. Request and Response are pointer types.
type Method[Request, Response Message] struct {
	*untypedMethod
	newRequest func() Request
}

// untypedMethod is the part of a Method that connections use. With it, a pending call needs no allocation of its own.
type untypedMethod struct {
	id          uint8
	name        string
	class       Class
	access      Access
	newResponse func() Message
	// invokeCallback calls the callback that was given to Start. response is nil if err is not.
	invokeCallback func(callback any, response Message, payload *buffer.Buffer, err error)
}

type messagePointer[T any] interface {
	*T
	Message
}

// NewMethod returns the method with the given wire ID. It may be called only to initialize a package variable. IDs from
// 240 are reserved for tests.
func NewMethod[RequestValue, ResponseValue any, Request messagePointer[RequestValue],
	Response messagePointer[ResponseValue]](
	id uint8, name string, class Class, access Access,
) Method[Request, Response] {
	if accessByMethodID[id].server != "" {
		// The later method would replace the access of the earlier one, even if another role serves it.
		panic(fmt.Sprintf("rpc: method %s reuses ID %d", name, id))
	}
	accessByMethodID[id] = access
	return Method[Request, Response]{
		newRequest: func() Request { return new(RequestValue) },
		untypedMethod: &untypedMethod{
			id: id, name: name, class: class, access: access,
			newResponse: func() Message { return Response(new(ResponseValue)) },
			invokeCallback: func(callback any, response Message, payload *buffer.Buffer, err error) {
				typedResponse, _ := response.(Response)
				callback.(func(Response, *buffer.Buffer, error))(typedResponse, payload, err)
			},
		},
	}
}

// WithResponsePool returns a method that decodes its replies into the empty messages from getResponse. Its callers may
// return them to that pool.
func (m Method[Request, Response]) WithResponsePool(getResponse func() Response) Method[Request, Response] {
	m.untypedMethod = new(*m.untypedMethod)
	m.newResponse = func() Message { return getResponse() }
	return m
}

// Call is a started call.
type Call struct {
	connection *clientConnection
	id         uint64
}

// Cancel abandons the call, which the peer may still execute. It reports whether that prevented the callback.
func (c Call) Cancel() bool {
	if c.connection == nil {
		return false
	}
	_, wasPending := c.connection.removeCall(c.id)
	if wasPending {
		c.connection.hasCancelledCall.Store(true)
	}
	return wasPending
}

// GetName returns the name that was given to NewMethod.
func (m *untypedMethod) GetName() string {
	return m.name
}

func (m *untypedMethod) wrapError(address string, err error) error {
	return fmt.Errorf("%s at %s: %w", m.name, address, err)
}

func (m *untypedMethod) enqueueRequest(
	peer Peer, request Message, payload *buffer.Buffer, callback any,
) (call Call, err error) {
	pending := pendingCall{method: m, callback: callback, transferBytes: payload.Len() + peer.replyBytes}
	slots := peer.endpoint.getSlots(m)
	if call.connection = peer.connection; call.connection == nil {
		call.connection = peer.group.findConnection(slots, pending.transferBytes)
	}
	if call.connection == nil {
		call.connection, err = peer.endpoint.getConnection(m, pending.transferBytes)
	}
	if err == nil {
		mode := call.connection.writer.writeWindow.selectMode(peer.writeWindow, peer.sendMode)
		call.id, err = call.connection.startCall(peer.getExpectation(), request, payload, pending, mode)
	}
	if err != nil {
		return Call{}, m.wrapError(peer.endpoint.address, err)
	}
	peer.group.addRequest(slots, call.connection, pending.transferBytes)
	return call, nil
}

// Start queues a call without blocking. It encodes request before it returns and takes its own reference to payload,
// which may be nil and may still be read after the call has completed or was cancelled.
//
// Unless Cancel prevents it, callback runs exactly once, either within Start or on a connection's goroutine, so it
// must not block. It owns one reference to the reply's payload.
func (m Method[Request, Response]) Start(
	peer Peer, request Request, payload *buffer.Buffer, callback func(Response, *buffer.Buffer, error),
) Call {
	call, err := m.enqueueRequest(peer, request, payload, callback)
	if err != nil {
		m.invokeCallback(callback, nil, nil, err)
	}
	return call
}

// Send is Start for a request that gets no reply and may be lost. The receiver's limits on active calls do not apply
// to it, so its handler must run inline.
func (m Method[Request, Response]) Send(peer Peer, request Request, payload *buffer.Buffer) error {
	_, err := m.enqueueRequest(peer, request, payload, nil)
	return err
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
	peer = peer.WithDirectWrite()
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
			return result.response, nil, m.wrapError(peer.endpoint.address, async.GetContextError(ctx))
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

package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/buffer"
)

const (
	dialTimeout = 3 * time.Second
	// A connection in use is pinged after pingInterval without a sign of the peer, and closed after
	// maxSilentIntervals. TCP alone would keep it for minutes, and back off for as long after a partition heals.
	pingInterval       = time.Second
	maxSilentIntervals = 4
)

// replyReceiver is the typed half of a pending call.
type replyReceiver interface {
	decodeResponse(encoded []byte) error
	deliverReply(payload *buffer.Buffer, err error)
}

type pendingCall struct {
	receiver      replyReceiver
	transferBytes int
}

type connectionFailure struct {
	err        error
	redialTime time.Time
}

// clientConnection matches replies to calls on one connection. Calls may be queued while it is dialing.
type clientConnection struct {
	writer           *frameWriter
	failure          atomic.Pointer[connectionFailure]
	outstandingBytes atomic.Int64
	readCount        atomic.Uint64

	mutex      sync.Mutex
	lastCallID uint64
	calls      map[uint64]pendingCall
}

func newClientConnection(load *callCounter) *clientConnection {
	return &clientConnection{writer: newFrameWriter(load), calls: map[uint64]pendingCall{}}
}

// startCall queues a request. A nil receiver makes it one-way.
func (c *clientConnection) startCall(methodID uint8, request Message, payload *buffer.Buffer, call pendingCall) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastCallID++
	header := frameHeader{kind: kindRequest, methodID: methodID}
	if call.receiver != nil {
		header.callID = c.lastCallID
	}
	if err := c.writer.enqueue(header, request, payload); err != nil || call.receiver == nil {
		return 0, err
	}
	c.calls[header.callID] = call
	c.writer.load.Add(1)
	c.outstandingBytes.Add(int64(call.transferBytes))
	return header.callID, nil
}

// removeCall returns the call's receiver, or nil if the call has been completed or cancelled.
func (c *clientConnection) removeCall(callID uint64) replyReceiver {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call, ok := c.calls[callID]
	if !ok {
		return nil
	}
	c.writer.load.Add(-1)
	delete(c.calls, callID)
	c.outstandingBytes.Add(-int64(call.transferBytes))
	return call.receiver
}

func (c *clientConnection) run(ctx context.Context, network Network, address string, pingPhase time.Time) {
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	connection, err := network.Dial(dialContext, address)
	cancelDial()
	if err != nil {
		if errors.Is(err, context.DeadlineExceeded) {
			// A caller must not mistake this for the expiry of its own context.
			err = fmt.Errorf("no connection within %v", dialTimeout)
		}
		c.failCalls(&connectionFailure{err: fmt.Errorf("%w: %w", ErrNotSent, err), redialTime: time.Now().Add(redialDelay)})
		return
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return c.writer.run(connection) })
	group.Go(func() error { return c.readReplies(connection) })
	c.failCalls(&connectionFailure{err: c.monitorPeer(groupContext, pingPhase)})
	_ = connection.Close()
	_ = group.Wait()
}

func (c *clientConnection) failCalls(failure *connectionFailure) {
	c.mutex.Lock()
	c.failure.Store(failure)
	c.writer.close()
	calls := c.calls
	c.calls = nil
	c.writer.load.Add(-int64(len(calls)))
	c.outstandingBytes.Store(0)
	c.mutex.Unlock()
	for _, call := range calls {
		call.receiver.deliverReply(nil, failure.err)
	}
}

// monitorPeer returns the reason to close the connection: the cause of ctx or a silent peer.
func (c *clientConnection) monitorPeer(ctx context.Context, pingPhase time.Time) error {
	var previousProgress, previousCallID uint64
	for silentIntervals := 0; silentIntervals < maxSilentIntervals; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pingInterval - time.Since(pingPhase)%pingInterval):
		}
		c.mutex.Lock()
		isInUse := len(c.calls) > 0 || c.lastCallID != previousCallID
		previousCallID = c.lastCallID
		c.mutex.Unlock()
		if progress := c.readCount.Load() + c.writer.writtenSliceCount.Load(); progress != previousProgress {
			previousProgress, silentIntervals = progress, 0
		} else if isInUse || silentIntervals > 0 {
			silentIntervals++
			_ = c.writer.enqueue(frameHeader{kind: kindPing}, nil, nil)
		}
	}
	return fmt.Errorf("peer was silent for %v", maxSilentIntervals*pingInterval)
}

type countingReader struct {
	input     io.Reader
	readCount *atomic.Uint64
}

func (r countingReader) Read(destination []byte) (int, error) {
	defer r.readCount.Add(1)
	return r.input.Read(destination)
}

func (c *clientConnection) readReplies(connection net.Conn) error {
	reader := newFrameReader(countingReader{input: connection, readCount: &c.readCount})
	err := reader.readPreamble()
	for err == nil {
		err = c.readReply(reader)
	}
	return fmt.Errorf("connection failed: %w", err)
}

func (c *clientConnection) readReply(reader frameReader) error {
	header, message, err := reader.readFrame()
	if err != nil {
		return err
	}
	receiver := c.removeCall(header.callID)
	if receiver == nil {
		return reader.discardPayload(header)
	}
	if err := decodeReply(header.kind, message, receiver); err != nil {
		receiver.deliverReply(nil, err)
		return reader.discardPayload(header)
	}
	// A payload that is still arriving keeps the connection busy.
	c.outstandingBytes.Add(int64(header.payloadBytes))
	payload, err := reader.readPayload(header)
	c.outstandingBytes.Add(-int64(header.payloadBytes))
	receiver.deliverReply(payload, err)
	return err
}

func decodeReply(kind frameKind, message []byte, receiver replyReceiver) error {
	switch kind {
	case kindResponse:
		return receiver.decodeResponse(message)
	case kindError:
		decoded := new(errorMessage)
		if err := decoded.UnmarshalVT(message); err != nil {
			return err
		}
		return (*Error)(decoded)
	case kindOverloaded:
		return ErrOverloaded
	default:
		return fmt.Errorf("frame of kind %d is not a reply", kind)
	}
}

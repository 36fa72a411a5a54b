package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
)

const (
	dialTimeout = 3 * time.Second
	// A connection in use is pinged after pingInterval without a sign of the peer, and closed after
	// maxSilentIntervals. TCP alone would keep it for minutes, and back off for as long after a partition heals.
	pingInterval       = time.Second
	maxSilentIntervals = 4
	// An idle connection is checked only every idleCheckInterval, because a gateway can have 20,000.
	idleCheckInterval = 30 * pingInterval
)

type connectionFailure struct {
	err        error
	redialTime time.Time
}

// clientConnection matches replies to calls on one connection. Calls may be queued while it is dialing.
type clientConnection struct {
	address          string
	writer           *frameWriter
	failure          atomic.Pointer[connectionFailure]
	outstandingBytes atomic.Int64
	readCount        atomic.Uint64
	lastCallID       atomic.Uint64
	calls            callTable
	// While isIdle is set, the next call notifies resumed.
	isIdle  atomic.Bool
	resumed async.Signal
	// hasCancelledCall makes the connection ping once it is idle. The request may be unacknowledged, and TCP would then
	// back off for as long as a partition lasts, and delay the first call after it.
	hasCancelledCall atomic.Bool
	// refusal is the first sign that the connection leads to the wrong node. It belongs to readReplies.
	refusal *WrongPeerError
}

// startCall queues a request, which is one-way if call has no callback. After an error the callback does not run.
func (c *clientConnection) startCall(
	expected expectation, request Message, payload *buffer.Buffer, call pendingCall, mode sendMode,
) (uint64, error) {
	header, callID := frameHeader{kind: kindRequest, methodID: call.method.id}, c.lastCallID.Add(1)
	if c.isIdle.Load() && c.isIdle.Swap(false) {
		c.resumed.Notify()
	}
	if call.callback == nil {
		return 0, c.enqueueRequest(expected, header, request, payload, mode)
	}
	// The call is in the table before it is queued, so both its reply and failCalls find it.
	header.callID = callID
	c.countCall(call, 1)
	c.calls.add(callID, call)
	if err := c.enqueueRequest(expected, header, request, payload, mode); err != nil {
		if _, isPending := c.removeCall(callID); isPending {
			return 0, err
		}
	}
	return callID, nil
}

// enqueueRequest returns the dial's error if the dial has failed since the caller selected this connection.
func (c *clientConnection) enqueueRequest(
	expected expectation, header frameHeader, request Message, payload *buffer.Buffer, mode sendMode,
) error {
	err := c.writer.enqueueRequest(expected, header, request, payload, mode)
	if err != nil {
		if failure := c.failure.Load(); failure != nil && errors.Is(failure.err, ErrNotSent) {
			return failure.err
		}
	}
	return err
}

// removeCall returns false if the call has been completed or cancelled.
func (c *clientConnection) removeCall(callID uint64) (pendingCall, bool) {
	call, isPending := c.calls.remove(callID)
	if isPending {
		c.countCall(call, -1)
	}
	return call, isPending
}

// countCall adds call to the load if sign is 1, and subtracts it if sign is -1.
func (c *clientConnection) countCall(call pendingCall, sign int) {
	c.writer.load.Add(int64(sign))
	c.writer.writeWindow.callCount.Add(int64(sign))
	c.addOutstandingBytes(sign * call.transferBytes)
}

func (c *clientConnection) addOutstandingBytes(byteCount int) {
	if byteCount != 0 { // Control calls skip the contended write.
		c.outstandingBytes.Add(int64(byteCount))
	}
}

func (c *clientConnection) run(ctx context.Context, network Network, pingPhase time.Time) {
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	connection, err := network.Dial(dialContext, c.address)
	cancelDial()
	if err != nil {
		if errors.Is(err, context.DeadlineExceeded) {
			// A caller must not mistake this for the expiry of its own context.
			err = fmt.Errorf("no connection within %v", dialTimeout)
		}
		c.failCalls(&connectionFailure{
			err: fmt.Errorf("%w: %w", ErrNotSent, err), redialTime: time.Now().Add(redialDelay),
		})
		return
	}
	c.resumed = async.NewSignal()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return c.writer.run(connection) })
	group.Go(func() error { return c.readReplies(connection) })
	c.failCalls(&connectionFailure{err: c.monitorPeer(groupContext, pingPhase)})
	_ = connection.Close()
	_ = group.Wait()
}

func (c *clientConnection) failCalls(failure *connectionFailure) {
	failure.err = hideEOF(failure.err)
	c.failure.Store(failure)
	c.writer.close()
	for _, call := range c.calls.removeAll() {
		c.countCall(call, -1)
		call.fail(c.address, failure.err)
	}
}

// monitorPeer returns the reason to close the connection: the cause of ctx or a silent peer.
func (c *clientConnection) monitorPeer(ctx context.Context, pingPhase time.Time) error {
	var previousProgress, previousCallID uint64
	for silentIntervals := 0; silentIntervals < maxSilentIntervals; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx) //nolint:forbidigo // It is the error of this connection's reader or writer.
		case <-time.After(pingInterval - time.Since(pingPhase)%pingInterval):
		}
		c.writer.exchangeReceipts()
		lastCallID := c.lastCallID.Load()
		isInUse := lastCallID != previousCallID || !c.calls.isEmpty()
		previousCallID = lastCallID
		if progress := c.readCount.Load() + c.writer.writtenSliceCount.Load(); progress != previousProgress {
			previousProgress, silentIntervals = progress, 0
		} else if c.hasCancelledCall.Swap(false) || isInUse || silentIntervals > 0 {
			silentIntervals++
			_ = c.writer.enqueue(frameHeader{kind: kindPing}, nil, nil)
		} else {
			c.waitWhileIdle(ctx, lastCallID, pingPhase)
		}
	}
	return fmt.Errorf("peer was silent for %v", maxSilentIntervals*pingInterval)
}

// waitWhileIdle returns once a call after lastCallID has started, or within idleCheckInterval, because the late reply
// to a cancelled call can need a receipt.
func (c *clientConnection) waitWhileIdle(ctx context.Context, lastCallID uint64, pingPhase time.Time) {
	c.isIdle.Store(true)
	defer c.isIdle.Store(false)
	if c.lastCallID.Load() != lastCallID {
		return
	}
	select {
	case <-ctx.Done():
	case <-c.resumed:
	case <-time.After(idleCheckInterval - time.Since(pingPhase)%idleCheckInterval):
	}
}

func (c *clientConnection) readReplies(connection net.Conn) error {
	reader := newFrameReader(connection, c.writer, &c.readCount)
	err := reader.readPreamble()
	for err == nil {
		err = c.readReply(reader, connection)
	}
	if c.refusal != nil {
		// The calls that are still pending may have been executed, so the result must not wrap ErrNotSent.
		return errors.New("connection was closed: " + c.refusal.Error())
	}
	return fmt.Errorf("connection failed: %w", err)
}

func (c *clientConnection) readReply(reader frameReader, connection net.Conn) error {
	header, message, err := reader.readFrame()
	if err != nil {
		return err
	}
	if header.kind == kindPong {
		_ = connection.SetWriteDeadline(time.Now().Add(writeTimeout)) // The peer is reading. A failure ends the next read.
	}
	if header.kind == kindWrongPeer {
		return errors.Join(c.handleRefusal(header.callID, message, connection), reader.discardPayload(header))
	}
	call, isPending := c.removeCall(header.callID)
	if !isPending {
		return reader.discardPayload(header)
	}
	response := call.method.newResponse()
	if err := decodeReply(header.kind, message, response); err != nil {
		call.fail(c.address, err)
		return reader.discardPayload(header)
	}
	// A payload that is still arriving keeps the connection busy.
	c.addOutstandingBytes(header.payloadBytes)
	payload, err := reader.readPayload(header)
	c.addOutstandingBytes(-header.payloadBytes)
	if err != nil {
		call.fail(c.address, hideEOF(err))
		return err
	}
	call.method.invokeCallback(call.callback, response, payload, nil)
	return nil
}

func decodeReply(kind frameKind, message []byte, response Message) error {
	switch kind {
	case kindResponse:
		return response.UnmarshalVT(message)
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

package rpc

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
)

const (
	// maxQueuedBytes bounds the frames, with payload, that wait for one connection or for its peer's receipt.
	maxQueuedBytes = 128 << 20
	// maxRetainedBatchBytes bounds the encoding buffer that an idle connection keeps.
	maxRetainedBatchBytes = 1 << 20
	// writeTimeout is the time in which the peer must accept writeSliceBytes.
	writeTimeout    = 10 * time.Second
	writeSliceBytes = 512 << 10
	// deadlineResolution spares most writes the update of a timer.
	deadlineResolution = 100 * time.Millisecond
)

// errSendQueueFull is allocated once, because it is returned under overload.
var errSendQueueFull = fmt.Errorf("%w: more than %d bytes wait for the connection", ErrOverloaded, maxQueuedBytes)

// batchWriter is implemented by connections that can combine several writes into one system call.
type batchWriter interface {
	beginBatch()
	endBatch() error
}

// frameBatch holds encoded frames. Payload is not copied: each entry belongs at an offset of encoded.
type frameBatch struct {
	encoded      []byte
	payloads     []queuedPayload
	payloadBytes int
}

type queuedPayload struct {
	offset  int
	payload *buffer.Buffer
	mode    payloadMode
}

func (b *frameBatch) countBytes() int {
	return len(b.encoded) + b.payloadBytes
}

// reset releases the batch's payload and returns the number of bytes that the batch held.
func (b *frameBatch) reset() int {
	totalBytes := b.countBytes()
	for _, queued := range b.payloads {
		queued.payload.Release()
	}
	clear(b.payloads)
	b.encoded, b.payloads, b.payloadBytes = b.encoded[:0], b.payloads[:0], 0
	if cap(b.encoded) > maxRetainedBatchBytes {
		b.encoded = nil
	}
	return totalBytes
}

// frameWriter is the send queue of one connection. One goroutine at a time, its owner, writes to the connection: that
// of run, or one that writes directly (direct_write.go).
type frameWriter struct {
	// wakeup passes the ownership to run.
	wakeup async.Signal
	load   *callCounter
	// writtenSliceCount rises while the peer accepts a large payload.
	writtenSliceCount atomic.Uint64
	// dispatchedCallID is the last call that the reading goroutine has dispatched, or 0 if it has flushed since.
	dispatchedCallID atomic.Uint64
	writeWindow      writeWindow

	// These fields belong to the owner.
	connection net.Conn
	batch      frameBatch
	deadline   time.Time
	// sliceBytes is the bytes written since writtenSliceCount rose, and writtenBytes those that queuedBytes still counts.
	sliceBytes, writtenBytes int
	// backlog and directErr are what a direct write has left to run.
	backlog   []byte
	directErr error

	mutex    sync.Mutex
	hasOwner bool
	pending  frameBatch
	// held has the frames of sendOnRelease, which no write takes. All have heldExpectation, and queuedBytes counts them.
	heldExpectation expectation
	held            []byte
	queuedBytes     int
	isClosed        bool
	// lastWriteTime is the end of the last write, and pause the least time from then to the next one.
	lastWriteTime time.Time
	pause         time.Duration
	// expected is what the peer was last told to require of itself.
	expected expectation
	receipts receipts
	window   replyWindow
}

func newFrameWriter(load *callCounter) *frameWriter {
	preamble := appendPreamble(nil)
	return &frameWriter{
		wakeup: async.NewSignal(), load: load, pending: frameBatch{encoded: preamble}, queuedBytes: len(preamble),
		hasOwner: true,
	}
}

// enqueue encodes message, retains payload and returns without blocking. A full queue refuses all frames but those
// that consist of a header, so that a refusal can still be reported.
func (w *frameWriter) enqueue(header frameHeader, message Message, payload *buffer.Buffer) error {
	w.mutex.Lock()
	defer w.unlockAndSend(sendByWriter)
	return w.enqueueLocked(header, message, payload)
}

// enqueueReply is enqueue that leaves the reply of an inline handler to the reading goroutine.
func (w *frameWriter) enqueueReply(header frameHeader, message Message, payload *buffer.Buffer, mode sendMode) error {
	w.mutex.Lock()
	if w.dispatchedCallID.Load() == header.callID {
		mode = sendOnFlush
	}
	defer w.unlockAndSend(mode)
	return w.enqueueLocked(header, message, payload)
}

// enqueueRequest is enqueue for a request that only a node which meets expected may execute.
func (w *frameWriter) enqueueRequest(
	expected expectation, header frameHeader, message Message, payload *buffer.Buffer, mode sendMode,
) error {
	w.mutex.Lock()
	defer w.unlockAndSend(mode)
	if err := w.checkRoomLocked(message); err != nil {
		return err
	}
	if mode == sendOnRelease && payload == nil {
		return w.holdLocked(expected, header, message)
	}
	w.stateExpectationLocked(expected)
	return w.enqueueLocked(header, message, payload)
}

// stateExpectationLocked makes expected apply to the requests that are queued next. The writer must not be closed.
func (w *frameWriter) stateExpectationLocked(expected expectation) {
	if expected != w.expected {
		statement := frameHeader{kind: kindRequest, methodID: expectationMethodID}
		encoded, err := w.appendFrameLocked(w.pending.encoded, statement, new(identityMessage(expected)))
		if err != nil {
			panic(fmt.Sprintf("rpc: cannot encode the expectation %v: %v", expected, err))
		}
		w.pending.encoded, w.expected = encoded, expected
	}
}

func (w *frameWriter) checkRoomLocked(message Message) error {
	if w.isClosed {
		return fmt.Errorf("%w: %w", ErrNotSent, net.ErrClosed)
	}
	if w.queuedBytes > maxQueuedBytes && message != nil {
		return errSendQueueFull
	}
	return nil
}

// appendFrameLocked is appendFrame that adds the frame to queuedBytes.
func (w *frameWriter) appendFrameLocked(destination []byte, header frameHeader, message Message) ([]byte, error) {
	encoded, err := appendFrame(destination, header, message)
	if err != nil {
		return destination, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	w.queuedBytes += len(encoded) - len(destination) + header.payloadBytes
	return encoded, nil
}

func (w *frameWriter) enqueueLocked(header frameHeader, message Message, payload *buffer.Buffer) error {
	header.payloadBytes = payload.Len()
	if err := w.checkRoomLocked(message); err != nil {
		return err
	}
	w.enqueueReceiptLocked()
	if payload.IsCiphertext() {
		header.payloadMode = max(header.payloadMode, payloadWithMAC)
	} else {
		header.payloadMode = payloadInsideTLS
	}
	encoded, err := w.appendFrameLocked(w.pending.encoded, header, message)
	if err != nil {
		return err
	}
	w.pending.encoded = encoded
	if header.payloadBytes > 0 {
		w.pending.payloads = append(w.pending.payloads,
			queuedPayload{offset: len(encoded), payload: payload.Retain(), mode: header.payloadMode})
		w.pending.payloadBytes += header.payloadBytes
	}
	return nil
}

// close drops the queued frames and makes run return.
func (w *frameWriter) close() {
	w.mutex.Lock()
	defer w.unlockAndAdmitReplies()
	w.isClosed = true
	w.pending.reset()
	w.held, w.receipts.unconfirmed = nil, nil
	w.wakeWriterLocked()
}

// wakeWriterLocked makes run the owner, unless there is one, which checks for frames before it gives up.
func (w *frameWriter) wakeWriterLocked() {
	if !w.hasOwner {
		w.hasOwner = true
		w.wakeup.Notify()
	}
}

// run writes frames to connection until a write fails or close is called.
func (w *frameWriter) run(connection net.Conn) error {
	w.connection = connection
	for {
		w.mutex.Lock()
		w.recordWriteLocked()
		if pause := w.getRemainingPause(); pause > 0 && len(w.pending.encoded) > 0 {
			w.mutex.Unlock()
			time.Sleep(pause)
			w.mutex.Lock()
		}
		w.batch, w.pending = w.pending, w.batch
		isClosed, hasFrames := w.isClosed, len(w.batch.encoded) > 0
		w.hasOwner = isClosed || hasFrames
		w.unlockAndAdmitReplies()
		if isClosed {
			return net.ErrClosed
		}
		if !hasFrames {
			<-w.wakeup
			if err := w.finishDirectWrite(); err != nil {
				return err
			}
			w.load.yieldIfBusy()
			continue
		}
		if err := w.writeAndResetBatch(); err != nil {
			return err
		}
	}
}

func (w *frameWriter) writeAndResetBatch() error {
	err := w.writeBatch(w.connection, &w.batch)
	w.writtenBytes += w.batch.reset()
	return err
}

func (w *frameWriter) writeBatch(connection net.Conn, batch *frameBatch) error {
	if err := w.extendDeadline(connection); err != nil {
		return err
	}
	batcher, canBatch := connection.(batchWriter)
	if canBatch {
		batcher.beginBatch()
	}
	if err := w.writeFrames(connection, batch); err != nil || !canBatch {
		return err
	}
	return batcher.endBatch()
}

func (w *frameWriter) writeFrames(connection net.Conn, batch *frameBatch) error {
	if len(batch.payloads) == 0 {
		return w.writeBytes(connection, connection.Write, batch.encoded)
	}
	records, offset := recordJoiner{writer: w, connection: connection, storage: buffer.Get(maxRecordBytes)}, 0
	defer records.storage.Release()
	for _, queued := range batch.payloads {
		records.add(batch.encoded[offset:queued.offset])
		if offset = queued.offset; queued.mode == payloadInsideTLS {
			records.add(queued.payload.Bytes())
		} else if err := records.flush(); err != nil {
			return err
		} else if err := w.writeCiphertext(connection, queued.payload, queued.mode); err != nil {
			return err
		}
	}
	records.add(batch.encoded[offset:])
	return records.flush()
}

func (w *frameWriter) extendDeadline(connection net.Conn) error {
	if time.Until(w.deadline) > writeTimeout-deadlineResolution {
		return nil
	}
	w.deadline = time.Now().Add(writeTimeout)
	return connection.SetWriteDeadline(w.deadline)
}

// writeBytes passes data to write, which is a method of connection.
func (w *frameWriter) writeBytes(connection net.Conn, write func([]byte) (int, error), data []byte) error {
	for slice := range slices.Chunk(data, writeSliceBytes) {
		if _, err := write(slice); err != nil {
			return err
		}
		if w.sliceBytes += len(slice); w.sliceBytes >= writeSliceBytes {
			w.sliceBytes -= writeSliceBytes
			w.writtenSliceCount.Add(1)
			if err := w.extendDeadline(connection); err != nil {
				return err
			}
		}
	}
	return nil
}

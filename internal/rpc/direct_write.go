package rpc

import (
	"math"

	"github.com/zalvora/zalstore/internal/base/tcp"
)

// Waking a connection's writer costs more than a small write. A goroutine that is about to wait therefore writes the
// queued frames itself, if the connection is idle. Such a direct write never waits for the peer: what the kernel does
// not accept is left to the writer (journal/direct-writes.md).
const (
	// maxDirectWriteBytes bounds the duration of a direct write, and the copy of its unsent bytes.
	maxDirectWriteBytes = 2 << 20
	// A batch over maxUncheckedWriteBytes is written directly only if the socket reports room for it.
	maxUncheckedWriteBytes = 64 << 10
)

// sendMode selects the goroutine that writes a queued frame.
type sendMode uint8

const (
	sendByWriter sendMode = iota
	// sendByCaller suits a caller that holds no mutex and has nothing else to do.
	sendByCaller
	// sendOnFlush leaves the frame to flushReplies or Call.Flush, so that a batch of frames shares a write.
	sendOnFlush
	// sendOnRelease keeps the frame out of every write until its WriteGroup releases it.
	sendOnRelease
	// sendInWindow lets the frame wait for the end of the writeWindow.
	sendInWindow
)

// unlockAndSend releases w.mutex, and has the pending frames written.
func (w *frameWriter) unlockAndSend(mode sendMode) {
	pendingBytes := w.pending.countBytes()
	switch {
	case w.hasOwner || pendingBytes == 0:
	case pendingBytes > maxDirectWriteBytes:
		w.wakeWriterLocked()
	case mode == sendOnFlush || mode == sendOnRelease:
	case mode == sendInWindow && pendingBytes <= maxPacedWriteBytes && w.scheduleWriteLocked():
	case mode == sendByCaller && (pendingBytes > maxPacedWriteBytes || !w.load.isBusy()):
		w.unlockAndWriteDirectly()
		return
	default:
		w.wakeWriterLocked()
	}
	w.mutex.Unlock()
}

// flushReplies writes the frames of sendOnFlush. The reading goroutine calls it before each read that may wait.
func (w *frameWriter) flushReplies() {
	if w.dispatchedCallID.Swap(0) == 0 {
		return
	}
	w.mutex.Lock()
	w.unlockAndFlush()
}

// unlockAndFlush releases w.mutex, and writes the pending frames unless the connection has an owner.
func (w *frameWriter) unlockAndFlush() {
	if w.hasOwner || w.pending.countBytes() == 0 {
		w.mutex.Unlock()
		return
	}
	w.unlockAndWriteDirectly()
}

// unlockAndWriteDirectly requires w.mutex, pending frames and no owner.
func (w *frameWriter) unlockAndWriteDirectly() {
	session, hasTLS := w.connection.(*tlsConnection)
	if !hasTLS || w.getRemainingPause() > 0 {
		w.wakeWriterLocked()
		w.mutex.Unlock()
		return
	}
	w.batch, w.pending, w.hasOwner = w.pending, w.batch, true
	w.mutex.Unlock()

	if session.socket.beginDirectWrite(w.batch.countBytes()) {
		w.directErr = w.writeAndResetBatch()
		w.backlog = session.socket.endDirectWrite()
	}
	if len(w.batch.encoded) > 0 || len(w.backlog) > 0 || w.directErr != nil {
		w.wakeup.Notify()
		return
	}
	w.mutex.Lock()
	w.recordWriteLocked()
	if w.hasOwner = false; w.isClosed || w.pending.countBytes() > 0 {
		w.wakeWriterLocked()
	}
	w.unlockAndAdmitReplies()
}

// finishDirectWrite writes what a direct write has left, which precedes the pending frames.
func (w *frameWriter) finishDirectWrite() error {
	switch backlog := w.backlog; {
	case w.directErr != nil:
		return w.directErr
	case len(backlog) > 0:
		w.backlog = nil
		return w.writeBytes(w.connection, w.connection.(rawStream).writeRaw, backlog)
	case len(w.batch.encoded) > 0:
		return w.writeAndResetBatch()
	default:
		return nil
	}
}

// beginDirectWrite reports whether a batch of sizeBytes is likely to fit. If so, no write waits until endDirectWrite.
func (s *bufferedSocket) beginDirectWrite(sizeBytes int) bool {
	socket, isTCP := s.Conn.(*tcp.Conn)
	if !isTCP || sizeBytes > maxUncheckedWriteBytes && socket.EstimateSendRoom(math.MaxInt) < sizeBytes {
		return false
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.directSocket = socket
	return true
}

// endDirectWrite returns the bytes that the kernel has not accepted.
func (s *bufferedSocket) endDirectWrite() (backlog []byte) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	backlog, s.backlog, s.directSocket = s.backlog, nil, nil
	return backlog
}

package rpc

import (
	"fmt"
	"net"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// maxUnreportedBytes is the received payload from which a receipt no longer waits for another frame.
const maxUnreportedBytes = 4 << 20

// receipts counts the payloads that a connection carries outside TLS. A socket refers to their pages until the peer has
// read them, which neither the end of the write nor the end of the call implies. The peer therefore reports their
// number with its next write, and the sender holds a reference until then. frameWriter.mutex guards the fields.
type receipts struct {
	// unconfirmed holds the sent payloads after the first confirmedCount. They are never released if the connection
	// ends (buffer.CanSharePages).
	unconfirmed    []*buffer.Buffer
	confirmedCount uint64

	receivedCount   uint64
	unreportedBytes int
}

func (w *frameWriter) retainUntilReceipt(payload *buffer.Buffer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if payload.Retain(); !w.isClosed {
		w.receipts.unconfirmed = append(w.receipts.unconfirmed, payload)
		w.queuedBytes += payload.Len()
	}
}

func (w *frameWriter) applyReceipt(receivedCount uint64) error {
	w.mutex.Lock()
	defer w.unlockAndAdmitReplies()
	if w.isClosed {
		return net.ErrClosed
	}
	r := &w.receipts
	newCount := receivedCount - r.confirmedCount
	if newCount > uint64(len(r.unconfirmed)) {
		return fmt.Errorf("receipt counts %d payloads, expected %d to %d",
			receivedCount, r.confirmedCount, r.confirmedCount+uint64(len(r.unconfirmed)))
	}
	for _, payload := range r.unconfirmed[:newCount] {
		w.queuedBytes -= payload.Len()
		payload.Release()
	}
	r.unconfirmed, r.confirmedCount = slices.Delete(r.unconfirmed, 0, int(newCount)), receivedCount
	return nil
}

func (w *frameWriter) countReceivedPayload(payloadBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.receipts.receivedCount++
	if w.receipts.unreportedBytes += payloadBytes; w.receipts.unreportedBytes >= maxUnreportedBytes {
		w.enqueueReceiptLocked()
		w.wakeWriterLocked()
	}
}

func (w *frameWriter) enqueueReceiptLocked() {
	if w.receipts.unreportedBytes > 0 {
		w.receipts.unreportedBytes = 0
		// Only a closed writer refuses a frame without a message.
		_ = w.enqueueLocked(frameHeader{kind: kindReceipt, callID: w.receipts.receivedCount}, nil, nil)
	}
}

// exchangeReceipts lets both ends of an idle connection release their payloads: a ping and its pong carry the receipts.
func (w *frameWriter) exchangeReceipts() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.receipts.unreportedBytes > 0 || len(w.receipts.unconfirmed) > 0 {
		_ = w.enqueueLocked(frameHeader{kind: kindPing}, nil, nil)
		w.wakeWriterLocked()
	}
}

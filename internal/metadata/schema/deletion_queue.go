package schema

import (
	"encoding/binary"

	"github.com/zalvora/zalstore/internal/protocol"
)

// QueueKind selects one of a volume's two deletion queues.
type QueueKind uint8

const (
	// QueueImmediate holds replicas that no reader has seen.
	QueueImmediate QueueKind = iota
	// QueueAfterGrace holds replicas that a download in progress may still need.
	QueueAfterGrace
	QueueKindCount = protocol.DeletionQueueCount
)

// QueueBounds delimits the positions [Head, Tail) of a queue's rows, so that no read walks their tombstones.
type QueueBounds struct {
	Head, Tail uint64
}

// AppendQueueEntry appends the value of a row of TableDeletionQueue.
func AppendQueueEntry(buffer []byte, id protocol.TransactionID, queuedLogTime int64) []byte {
	return binary.AppendUvarint(appendTransactionID(buffer, id), uint64(queuedLogTime))
}

// DecodeQueueEntry is the inverse of AppendQueueEntry.
func DecodeQueueEntry(r Reader, key, value []byte) (id protocol.TransactionID, queuedLogTime int64) {
	d := decoder{remaining: value}
	id, queuedLogTime = d.readTransactionID(), int64(d.readUvarint())
	CheckRow(r, key, d.err)
	return id, queuedLogTime
}

package schema

import (
	"encoding/binary"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	deletionCursorVersion = 1
	// MaxReplicasPerCommand bounds the entries of a DeletionsDone and the replicas of a MarkDamaged.
	MaxReplicasPerCommand = 4096
)

// DeletionCursor names delivered queue entries. It includes their transaction IDs, so that Apply can remove their rows
// in TableQueuedReplica without reading queue rows that have long left the cache. Its layout is:
//
//	uvarint  deletionCursorVersion
//	uvarint  volume ID
//	for each queue: uvarint first position, uvarint count, that many transaction IDs
type DeletionCursor struct {
	VolumeID protocol.VolumeID
	Runs     [QueueKindCount]QueueRun
}

// QueueRun holds consecutive entries of one queue.
type QueueRun struct {
	Start uint64
	IDs   []protocol.TransactionID
}

func (r *QueueRun) Add(position uint64, id protocol.TransactionID) {
	if len(r.IDs) == 0 {
		r.Start = position
	}
	r.IDs = append(r.IDs, id)
}

func (r *QueueRun) GetEnd() uint64 {
	return r.Start + uint64(len(r.IDs))
}

// IsWithin reports whether the runs of c leave no gap after the heads of queues, and end before their tails.
func (c *DeletionCursor) IsWithin(queues [QueueKindCount]QueueBounds) bool {
	for kind, run := range c.Runs {
		if run.Start > queues[kind].Head || run.GetEnd() > queues[kind].Tail {
			return false
		}
	}
	return true
}

func (c *DeletionCursor) Encode() []byte {
	buffer := binary.AppendUvarint([]byte{deletionCursorVersion}, uint64(c.VolumeID))
	for _, run := range c.Runs {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, run.Start), uint64(len(run.IDs)))
		for _, id := range run.IDs {
			buffer = appendTransactionID(buffer, id)
		}
	}
	return buffer
}

func DecodeDeletionCursor(encoded []byte) (*DeletionCursor, error) {
	d := decoder{remaining: encoded}
	if version := d.readUvarint(); version != deletionCursorVersion {
		return nil, fmt.Errorf("deletion cursor has version %d, expected %d", version, deletionCursorVersion)
	}
	cursor := &DeletionCursor{VolumeID: protocol.VolumeID(d.readUvarint())}
	for kind := range cursor.Runs {
		start, count := d.readUvarint(), d.readUvarint()
		if count > MaxReplicasPerCommand {
			return nil, fmt.Errorf("deletion cursor has %d entries, expected at most %d", count, MaxReplicasPerCommand)
		}
		for offset := range count {
			cursor.Runs[kind].Add(start+offset, d.readTransactionID())
		}
	}
	if d.err != nil {
		return nil, fmt.Errorf("deletion cursor: %w", d.err)
	}
	return cursor, nil
}

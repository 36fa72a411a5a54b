package metadata

import (
	"encoding/binary"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

const deletionCursorVersion = 1

// deletionCursor names delivered queue entries. It includes their transaction IDs, so that Apply can remove their rows
// in tableQueuedReplica without reading queue rows that have long left the cache. Its layout is:
//
//	uvarint  deletionCursorVersion
//	uvarint  volume ID
//	for each queue: uvarint first position, uvarint count, that many transaction IDs
type deletionCursor struct {
	volumeID protocol.VolumeID
	runs     [queueKindCount]queueRun
}

// queueRun holds consecutive entries of one queue.
type queueRun struct {
	start uint64
	ids   []protocol.TransactionID
}

func (r *queueRun) add(position uint64, id protocol.TransactionID) {
	if len(r.ids) == 0 {
		r.start = position
	}
	r.ids = append(r.ids, id)
}

func (r *queueRun) getEnd() uint64 {
	return r.start + uint64(len(r.ids))
}

func (c *deletionCursor) matchesVolume(v *volume) bool {
	for kind, run := range c.runs {
		if queue := v.counters.queues[kind]; run.start > queue.head || run.getEnd() > queue.tail {
			return false
		}
	}
	return c.volumeID == v.description.VolumeId
}

func (c *deletionCursor) encode() []byte {
	buffer := binary.AppendUvarint([]byte{deletionCursorVersion}, uint64(c.volumeID))
	for _, run := range c.runs {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, run.start), uint64(len(run.ids)))
		for _, id := range run.ids {
			buffer = appendTransactionID(buffer, id)
		}
	}
	return buffer
}

func decodeDeletionCursor(encoded []byte) (*deletionCursor, error) {
	d := decoder{remaining: encoded}
	if version := d.readUvarint(); version != deletionCursorVersion {
		return nil, fmt.Errorf("deletion cursor has version %d, expected %d", version, deletionCursorVersion)
	}
	cursor := &deletionCursor{volumeID: protocol.VolumeID(d.readUvarint())}
	for kind := range cursor.runs {
		start, count := d.readUvarint(), d.readUvarint()
		if count > MaxReplicasPerCommand {
			return nil, fmt.Errorf("deletion cursor has %d entries, expected at most %d", count, MaxReplicasPerCommand)
		}
		for offset := range count {
			cursor.runs[kind].add(start+offset, d.readTransactionID())
		}
	}
	if d.err != nil {
		return nil, fmt.Errorf("deletion cursor: %w", d.err)
	}
	return cursor, nil
}

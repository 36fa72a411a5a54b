package metadata

import (
	"encoding/binary"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// queueKind selects one of a volume's two deletion queues.
type queueKind uint8

const (
	// queueImmediate holds replicas that no reader has seen.
	queueImmediate queueKind = iota
	// queueAfterGrace holds replicas that a download in progress may still need.
	queueAfterGrace
	queueKindCount = protocol.DeletionQueueCount
)

// queueBounds delimits the positions [head, tail) of a queue's rows, so that no read walks their tombstones. A row
// holds the replica's transaction ID and, as a uvarint, the log time at which it was queued.
type queueBounds struct {
	head, tail uint64
}

func (r *reader) decodeQueueEntry(key, value []byte) (id protocol.TransactionID, queuedLogTime int64) {
	d := decoder{remaining: value}
	id, queuedLogTime = d.readTransactionID(), int64(d.readUvarint())
	r.checkRow(key, d.err)
	return id, queuedLogTime
}

func (m *machine) releaseChunk(chunk *chunkRow, kind queueKind) {
	for _, name := range chunk.replicas {
		m.releaseReplica(name, kind)
	}
}

// releaseReplica queues a replica for deletion. Every name that leaves an owner row passes through it.
func (m *machine) releaseReplica(name replicaName, kind queueKind) {
	counters, b := m.changeCounters(name.volumeID), m.batch
	counters.replicaCount--
	m.clearDamage(name, counters)
	queue := &counters.queues[kind]
	b.scratch = binary.AppendUvarint(appendTransactionID(b.scratch[:0], name.transactionID), uint64(m.logTime))
	b.set(makeQueueKey(name.volumeID, kind, queue.tail), b.scratch)
	b.set(makeReplicaKey(tableQueuedReplica, name), nil)
	queue.tail++
}

// finishDeletions ignores the entries that an earlier command has removed.
func (m *machine) finishDeletions(done *protocol.DeletionsDone) *protocol.Outcome {
	v := findByVolumeID(m.volumes, done.VolumeId)
	if v == nil {
		return newVolumeNotFound(done.VolumeId)
	}
	cursor, err := decodeDeletionCursor(done.Cursor)
	if err != nil {
		return toRefusal(err)
	}
	if !cursor.matchesVolume(v) {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "deletion cursor does not match the queues of volume %d", done.VolumeId)
	}
	for kind, run := range cursor.runs {
		queue := &m.changeCounters(done.VolumeId).queues[kind]
		for ; queue.head < run.getEnd(); queue.head++ {
			m.batch.delete(makeQueueKey(done.VolumeId, queueKind(kind), queue.head))
			m.batch.delete(makeReplicaKey(tableQueuedReplica, replicaName{done.VolumeId, run.ids[queue.head-run.start]}))
		}
	}
	return &protocol.Outcome{}
}

func (m *machine) dropDeletionQueues(id protocol.VolumeID) {
	queues := &m.changeCounters(id).queues
	for kind := range queues {
		queues[kind].head = queues[kind].tail
	}
	m.batch.deletePrefix(newKey(tableDeletionQueue).addUint32(uint32(id)))
	m.batch.deletePrefix(newKey(tableQueuedReplica).addUint32(uint32(id)))
}

// DueDeletions is a prefix, possibly empty, of each deletion queue of a volume.
type DueDeletions struct {
	TransactionIDs []protocol.TransactionID
	QueueRanges    []*protocol.QueueRange
	// A DeletionsDone with Cursor removes the entries from the queues.
	Cursor []byte
}

// ListDueDeletions returns up to limit replicas that the volume may delete: those that were never visible, and those
// that left their row at least grace before nowLogTime.
func (s *Store) ListDueDeletions(volumeID protocol.VolumeID, nowLogTime int64, grace time.Duration, limit int) (DueDeletions, error) {
	queues, limit := s.getCounters(volumeID).queues, min(limit, MaxReplicasPerCommand)
	return readStore(s, func(_ *database, r *reader) (DueDeletions, error) {
		cursor := deletionCursor{volumeID, r.scanDeletionQueues(volumeID, queues, nowLogTime-grace.Milliseconds(), limit)}
		due := DueDeletions{Cursor: cursor.encode()}
		for _, run := range cursor.runs {
			due.TransactionIDs = append(due.TransactionIDs, run.ids...)
			due.QueueRanges = append(due.QueueRanges, &protocol.QueueRange{Start: run.start, End: run.getEnd()})
		}
		return due, nil
	})
}

// scanDeletionQueues returns up to limit entries. Those of queueAfterGrace were queued by maxQueuedLogTime.
func (r *reader) scanDeletionQueues(
	volumeID protocol.VolumeID, queues [queueKindCount]queueBounds, maxQueuedLogTime int64, limit int,
) (runs [queueKindCount]queueRun) {
	for index, queue := range queues {
		if runs[index].start = queue.head; queue.head == queue.tail {
			continue
		}
		kind := queueKind(index)
		for key, value := range r.scanRange(makeQueueKey(volumeID, kind, queue.head), makeQueueKey(volumeID, kind, queue.tail)) {
			id, queuedLogTime := r.decodeQueueEntry(key, value)
			if limit <= 0 || kind == queueAfterGrace && queuedLogTime > maxQueuedLogTime {
				break
			}
			runs[kind].add(parseLastUint64(key), id)
			limit--
		}
	}
	return runs
}

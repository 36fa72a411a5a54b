package chunkstore

import (
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/async"
	"github.com/zalvora/zalstore/internal/buffer"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// Small payloads are copied and packed. A larger one has its own pages and is written without a copy.
	maxSmallPayloadBytes = 64 << 10
	maxQueuedSmallBytes  = 32 << 20
	maxQueuedLargeBytes  = 256 << 20
)

// pendingWrite is a record on its way to the disk.
type pendingWrite struct {
	footer
	payload *buffer.Buffer
	// source is the entry that this record replaces if compaction copied it, else the zero value.
	source index.Entry
	done   func(error)

	// The writer sets the remaining fields.
	entry        index.Entry
	writtenBytes int64
	result       error
}

func (w *pendingWrite) isCopy() bool {
	return w.source.State != index.Absent
}

func (w *pendingWrite) getRecordBytes() int64 {
	return int64(w.payloadBytes + w.getEncodedBytes())
}

func (w *pendingWrite) finish(err error) {
	w.payload.Release()
	w.done(err)
}

// lane is a FIFO queue of records of one size class.
type lane struct {
	writes      []*pendingWrite
	queuedBytes int64
}

// take appends writes to destination until they reach budgetBytes.
func (l *lane) take(destination []*pendingWrite, budgetBytes int64) []*pendingWrite {
	count, takenBytes := 0, int64(0)
	for ; count < len(l.writes) && takenBytes < budgetBytes; count++ {
		takenBytes += l.writes[count].getRecordBytes()
	}
	destination = append(destination, l.writes[:count]...)
	l.writes = slices.Delete(l.writes, 0, count)
	l.queuedBytes -= takenBytes
	return destination
}

// writeQueue holds the records that wait for the writer. Small records do not queue behind large ones.
type writeQueue struct {
	wakeSignal async.Signal

	mutex        sync.Mutex
	small, large lane
	isClosed     bool
}

// push queues each write, or finishes it with an error.
func (q *writeQueue) push(writes ...*pendingWrite) {
	for _, write := range writes {
		if err := q.tryPush(write); err != nil {
			write.finish(err)
		}
	}
	q.wakeSignal.Notify()
}

func (q *writeQueue) tryPush(write *pendingWrite) error {
	target, limitBytes := &q.small, int64(maxQueuedSmallBytes)
	if write.payloadBytes > maxSmallPayloadBytes {
		target, limitBytes = &q.large, maxQueuedLargeBytes
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return errStopped
	}
	if target.queuedBytes >= limitBytes {
		return protocol.Errorf(protocol.Code_OVERLOADED, "write queue holds %d bytes, and its limit is %d", target.queuedBytes, limitBytes)
	}
	target.writes = append(target.writes, write)
	target.queuedBytes += write.getRecordBytes()
	return nil
}

// take moves writes into b, up to a budget for each lane.
func (q *writeQueue) take(b *batch, smallBudgetBytes, largeBudgetBytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	b.small, b.large = q.small.take(b.small, smallBudgetBytes), q.large.take(b.large, largeBudgetBytes)
	if len(q.small.writes)+len(q.large.writes) > 0 {
		q.wakeSignal.Notify()
	}
}

// close fails all queued and later writes.
func (q *writeQueue) close() {
	q.mutex.Lock()
	writes := slices.Concat(q.small.writes, q.large.writes)
	q.small, q.large, q.isClosed = lane{}, lane{}, true
	q.mutex.Unlock()
	for _, write := range writes {
		write.finish(errStopped)
	}
}

package chunkstore

import (
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// Small payloads are copied and packed. A larger one has its own pages and is written without a copy.
	maxSmallPayloadBytes = 64 << 10
	maxQueuedSmallBytes  = 32 << 20
	maxQueuedLargeBytes  = 256 << 20
	// A background record is overtaken by at most maxOvertakingRatio times its size, so it cannot starve.
	maxOvertakingRatio = 3
)

// pendingWrite is a record on its way to the disk.
type pendingWrite struct {
	footer
	StageHints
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

// classQueue is a FIFO queue of records of one class.
type classQueue struct {
	writes      []*pendingWrite
	queuedBytes int64
}

// take appends writes to destination until they reach budgetBytes.
func (c *classQueue) take(destination []*pendingWrite, budgetBytes int64) []*pendingWrite {
	count, takenBytes := 0, int64(0)
	for ; count < len(c.writes) && takenBytes < budgetBytes; count++ {
		takenBytes += c.writes[count].getRecordBytes()
	}
	destination = append(destination, c.writes[:count]...)
	c.writes = slices.Delete(c.writes, 0, count)
	c.queuedBytes -= takenBytes
	return destination
}

// writeQueue holds the records that wait for the writer. Small records do not queue behind large ones, nor photos
// behind videos and copies.
type writeQueue struct {
	wakeSignal async.Signal

	mutex                    sync.Mutex
	small, large, background classQueue
	// overtakingBytes counts the large records that were taken while the first background record waited.
	overtakingBytes int64
	schedule        syncSchedule
	isClosed        bool
}

// push queues each write, or finishes it with an error.
func (q *writeQueue) push(writes ...*pendingWrite) {
	mayWait := true
	for _, write := range writes {
		mayWait = mayWait && write.MayShareSync
		if err := q.tryPush(write); err != nil {
			write.finish(err)
		}
	}
	if !mayWait || !q.deferWakeUp() {
		q.wakeSignal.Notify()
	}
}

func (q *writeQueue) tryPush(write *pendingWrite) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return errStopped
	}
	target := &q.large
	queuedBytes := q.large.queuedBytes + q.background.queuedBytes
	limitBytes := int64(maxQueuedLargeBytes)
	if write.payloadBytes <= maxSmallPayloadBytes {
		target, queuedBytes, limitBytes = &q.small, q.small.queuedBytes, maxQueuedSmallBytes
	} else if write.IsBackground {
		target = &q.background
	}
	if queuedBytes >= limitBytes {
		return protocol.Errorf(protocol.Code_OVERLOADED, "write queue holds %d bytes, and its limit is %d",
			queuedBytes, limitBytes)
	}
	target.writes = append(target.writes, write)
	target.queuedBytes += write.getRecordBytes()
	return nil
}

// selectLargeBudget returns the bytes of large records that the next batch may hold. A batch never spans segments, so
// a larger one would overshoot a small segmentBytes.
func (q *writeQueue) selectLargeBudget(segmentBytes int64) int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.large.writes) > 1 && segmentBytes >= backlogBudgetBytes {
		return backlogBudgetBytes
	}
	return largeBudgetBytes
}

// take moves writes into b, up to smallBudgetBytes of small records and budgetBytes of large ones.
func (q *writeQueue) take(b *batch, budgetBytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.schedule.restart()
	b.small, b.large = q.small.take(b.small, smallBudgetBytes), q.takeLarge(b.large, budgetBytes)
	if len(q.small.writes)+len(q.large.writes)+len(q.background.writes) > 0 {
		q.wakeSignal.Notify()
	}
}

// takeLarge takes from only one class, so that background records do not lengthen the batch of a photo.
func (q *writeQueue) takeLarge(destination []*pendingWrite, budgetBytes int64) []*pendingWrite {
	switch {
	case len(q.background.writes) == 0 || budgetBytes <= 0:
		return q.large.take(destination, budgetBytes)
	case len(q.large.writes) == 0:
		q.overtakingBytes = 0
		return q.background.take(destination, budgetBytes)
	case q.overtakingBytes >= maxOvertakingRatio*q.background.writes[0].getRecordBytes():
		budgetBytes, q.overtakingBytes = min(budgetBytes, q.overtakingBytes/maxOvertakingRatio), 0
		return q.background.take(destination, budgetBytes)
	}
	previousBytes := q.large.queuedBytes
	destination = q.large.take(destination, budgetBytes)
	q.overtakingBytes += previousBytes - q.large.queuedBytes
	return destination
}

// close fails all queued and later writes.
func (q *writeQueue) close() {
	q.mutex.Lock()
	writes := slices.Concat(q.small.writes, q.large.writes, q.background.writes)
	q.small, q.large, q.background, q.isClosed = classQueue{}, classQueue{}, classQueue{}, true
	q.schedule.restart()
	q.mutex.Unlock()
	for _, write := range writes {
		write.finish(errStopped)
	}
}

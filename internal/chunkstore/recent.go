package chunkstore

import (
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

const recentLifetime = 10 * time.Second

type recentRecord struct {
	payload        *buffer.Buffer
	blockChecksums protocol.BlockChecksums
	writeTime      time.Time
}

// recentRecords keeps the buffers from which the latest large records were written. Their direct writes bypassed the
// page cache, so the first read of a new photo would otherwise go to the disk (journal/payload-path.md).
type recentRecords struct {
	capacityBytes int

	mutex   sync.Mutex
	records map[protocol.TransactionID]recentRecord
	// ids holds the keys of records, oldest first.
	ids       []protocol.TransactionID
	usedBytes int
}

// offer retains the payload of a durable write if it is worth keeping.
func (r *recentRecords) offer(write *pendingWrite) {
	if !write.IsReadSoon || write.result != nil || write.payloadBytes <= maxSmallPayloadBytes {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isPresent := r.records[write.transactionID]; isPresent {
		return // The replica was removed and staged again. Its name denotes the same bytes (R9).
	}
	r.records[write.transactionID] = recentRecord{payload: write.payload.Retain(), blockChecksums: write.blockChecksums, writeTime: time.Now()}
	r.ids = append(r.ids, write.transactionID)
	for r.usedBytes += write.payload.Cap(); r.usedBytes > r.capacityBytes; {
		r.removeOldest()
	}
}

// get returns a reference to the payload of id, or nil if that is absent or selection does not cover all of it.
func (r *recentRecords) get(id protocol.TransactionID, selection extent) (*buffer.Buffer, protocol.BlockChecksums) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.records[id]
	if selection.start > 0 || selection.end < int64(record.payload.Len()) {
		return nil, nil
	}
	return record.payload.Retain(), record.blockChecksums
}

func (r *recentRecords) removeExpired() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.ids) > 0 && time.Since(r.records[r.ids[0]].writeTime) >= recentLifetime {
		r.removeOldest()
	}
}

func (r *recentRecords) removeOldest() {
	payload := r.records[r.ids[0]].payload
	delete(r.records, r.ids[0])
	r.ids, r.usedBytes = r.ids[1:], r.usedBytes-payload.Cap()
	payload.Release()
}

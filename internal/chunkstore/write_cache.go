package chunkstore

import (
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

const writeCacheLifetime = 10 * time.Second

type cachedRecord struct {
	payload        *buffer.Buffer
	blockChecksums protocol.BlockChecksums
	writeTime      time.Time
}

// writeCache keeps the buffers from which the latest large records were written. Their direct writes bypassed the
// page cache, so the first read of a new photo would otherwise go to the disk (journal/payload-path.md).
type writeCache struct {
	capacityBytes int

	mutex   sync.Mutex
	records map[protocol.TransactionID]cachedRecord
	// ids holds the keys of records, oldest first.
	ids       []protocol.TransactionID
	usedBytes int
}

// offer retains the payload of a durable write if it is worth keeping.
func (c *writeCache) offer(write *pendingWrite) {
	if !write.IsReadSoon || write.result != nil || write.payloadBytes <= maxSmallPayloadBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isPresent := c.records[write.transactionID]; isPresent {
		return // The replica was removed and staged again. Its name denotes the same bytes (R9).
	}
	c.records[write.transactionID] = cachedRecord{
		payload: write.payload.Retain(), blockChecksums: write.blockChecksums, writeTime: time.Now(),
	}
	c.ids = append(c.ids, write.transactionID)
	for c.usedBytes += write.payload.Cap(); c.usedBytes > c.capacityBytes; {
		c.removeOldest()
	}
}

// get returns a reference to the payload of id, or nil if that is absent or selection does not cover all of it.
func (c *writeCache) get(id protocol.TransactionID, selection extent) (*buffer.Buffer, protocol.BlockChecksums) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.records[id]
	if selection.start > 0 || selection.end < int64(record.payload.Len()) {
		return nil, nil
	}
	return record.payload.Retain(), record.blockChecksums
}

func (c *writeCache) removeExpired() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.ids) > 0 && time.Since(c.records[c.ids[0]].writeTime) >= writeCacheLifetime {
		c.removeOldest()
	}
}

func (c *writeCache) removeOldest() {
	payload := c.records[c.ids[0]].payload
	delete(c.records, c.ids[0])
	c.ids, c.usedBytes = c.ids[1:], c.usedBytes-payload.Cap()
	payload.Release()
}

// Package chunkcache caches verified chunks. A replica name always denotes the same bytes (R9), so an entry is never
// stale and needs no invalidation.
package chunkcache

import (
	"sync"
	"sync/atomic"

	"github.com/VictoriaMetrics/fastcache"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// key includes size and checksum because transaction IDs repeat in a cluster that replaces another at its addresses.
type key struct {
	transactionID                  protocol.TransactionID
	cellID, offset, size, checksum uint32
}

// Segment is the unit of caching: the bytes of Chunk from Start to End.
type Segment struct {
	// CellID differs between cells, each of which numbers its own transactions.
	CellID     uint32
	Chunk      *protocol.Chunk
	Start, End int
}

func newKey(segment Segment) key {
	return key{
		transactionID: segment.Chunk.Replicas[0].TransactionId, checksum: segment.Chunk.Checksum,
		cellID: segment.CellID, offset: uint32(segment.Start), size: uint32(segment.End - segment.Start),
	}
}

// Cache is bounded by bytes and evicts by frequency and recency. A nil *Cache stores nothing.
type Cache struct {
	entries      *buffer.Cache[key, struct{}]
	small        smallCache
	readCounters readCounters
	// loads maps the key of each load in progress to its *sharedLoad.
	loads               sync.Map
	hitCount, missCount atomic.Uint64
}

// Statistics describes the use of a Cache.
type Statistics struct {
	HitCount, MissCount, UsedBytes uint64
}

// New returns an empty cache of capacity bytes, or nil if capacity is not positive.
func New(capacity int64) *Cache {
	if capacity <= 0 {
		return nil
	}
	var small smallCache
	if smallBytes := capacity / smallShareDivisor; smallBytes >= minSmallCacheBytes {
		small.chunks = fastcache.New(int(smallBytes))
		capacity -= smallBytes
	}
	return &Cache{small: small, readCounters: newReadCounters(capacity), entries: buffer.NewCache[key, struct{}](capacity)}
}

// Get returns a reference to the content of segment, or nil.
func (c *Cache) Get(segment Segment) *buffer.Buffer {
	if c == nil {
		return nil
	}
	payload := c.findPayload(newKey(segment))
	if payload != nil {
		c.hitCount.Add(1)
	} else {
		c.missCount.Add(1)
	}
	return payload
}

func (c *Cache) findPayload(chunkKey key) *buffer.Buffer {
	if c.small.acceptsChunk(chunkKey) {
		return c.small.getPayload(chunkKey)
	}
	payload, _ := c.entries.Get(chunkKey)
	return payload
}

// Add copies or retains payload, which must be the content of segment.
func (c *Cache) Add(segment Segment, payload *buffer.Buffer) {
	if c == nil {
		return
	}
	if chunkKey := newKey(segment); c.small.acceptsChunk(chunkKey) {
		c.small.addPayload(chunkKey, payload.Bytes())
	} else {
		c.entries.Add(chunkKey, payload, struct{}{})
	}
}

// GetStatistics returns the current statistics.
func (c *Cache) GetStatistics() Statistics {
	if c == nil {
		return Statistics{}
	}
	return Statistics{
		HitCount: c.hitCount.Load(), MissCount: c.missCount.Load(),
		UsedBytes: c.entries.GetUsedBytes() + c.small.getUsedBytes(),
	}
}

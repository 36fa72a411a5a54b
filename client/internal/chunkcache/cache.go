// Package chunkcache caches verified chunks. A replica name always denotes the same bytes (R9), so an entry is never
// stale and needs no invalidation.
package chunkcache

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/VictoriaMetrics/fastcache"
	"github.com/maypok86/otter/v2"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// entryOverheadBytes approximates the memory of an entry's key, list node and buffer header.
const entryOverheadBytes = 256

// key includes size and checksum because transaction IDs repeat in a cluster that replaces another at its addresses.
type key struct {
	transactionID  protocol.TransactionID
	size, checksum uint32
}

func newKey(chunk *protocol.Chunk) key {
	return key{transactionID: chunk.Replicas[0].TransactionId, size: chunk.Size, checksum: chunk.Checksum}
}

// entry owns one reference to payload until it is evicted. The mutex keeps a reader from retaining it afterwards.
type entry struct {
	mutex   sync.RWMutex
	payload *buffer.Buffer
	weight  uint32
}

func (e *entry) retainPayload() *buffer.Buffer {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.payload.Retain()
}

func (e *entry) releasePayload() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.payload.Release()
	e.payload = nil
}

// Cache is bounded by bytes and evicts by frequency and recency. A nil *Cache stores nothing.
type Cache struct {
	entries *otter.Cache[key, *entry]
	small   smallCache
	// loads maps the key of each load in progress to a channel that is closed when it ends.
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
	return &Cache{small: small, entries: otter.Must(&otter.Options[key, *entry]{
		MaximumWeight:    uint64(capacity),
		Weigher:          func(_ key, value *entry) uint32 { return value.weight },
		OnAtomicDeletion: func(event otter.DeletionEvent[key, *entry]) { event.Value.releasePayload() },
	})}
}

// Get returns a reference to the whole of chunk, or nil.
func (c *Cache) Get(chunk *protocol.Chunk) *buffer.Buffer {
	if c == nil {
		return nil
	}
	payload := c.findPayload(newKey(chunk))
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
	if found, ok := c.entries.GetIfPresent(chunkKey); ok {
		return found.retainPayload()
	}
	return nil
}

// Add copies or retains payload, which must be the whole of chunk.
func (c *Cache) Add(chunk *protocol.Chunk, payload *buffer.Buffer) {
	if c == nil {
		return
	}
	if chunkKey := newKey(chunk); c.small.acceptsChunk(chunkKey) {
		c.small.addPayload(chunkKey, payload.Bytes())
	} else {
		c.entries.Set(chunkKey, &entry{payload: payload.Retain(), weight: uint32(payload.Cap() + entryOverheadBytes)})
	}
}

// GetOrLoad is Get that adds the result of load on a miss. Concurrent misses wait for the first one's load, and run
// their own only if it fails, so one caller's cancellation never fails another.
func (c *Cache) GetOrLoad(
	ctx context.Context, chunk *protocol.Chunk, load func() (*buffer.Buffer, error),
) (*buffer.Buffer, error) {
	if c == nil {
		return load()
	}
	if payload := c.Get(chunk); payload != nil {
		return payload, nil
	}
	done := make(chan struct{})
	if earlier, isLoading := c.loads.LoadOrStore(newKey(chunk), done); isLoading {
		select {
		case <-earlier.(chan struct{}):
		case <-ctx.Done():
			return nil, async.GetContextError(ctx)
		}
		if payload := c.Get(chunk); payload != nil {
			return payload, nil
		}
	} else {
		defer close(done)
		defer c.loads.Delete(newKey(chunk))
	}
	payload, err := load()
	if err == nil {
		c.Add(chunk, payload)
	}
	return payload, err
}

// GetStatistics returns the current statistics.
func (c *Cache) GetStatistics() Statistics {
	if c == nil {
		return Statistics{}
	}
	return Statistics{
		HitCount: c.hitCount.Load(), MissCount: c.missCount.Load(),
		UsedBytes: c.entries.WeightedSize() + c.small.getUsedBytes(),
	}
}

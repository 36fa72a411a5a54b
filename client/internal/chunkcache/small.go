package chunkcache

import (
	"encoding/binary"

	"github.com/VictoriaMetrics/fastcache"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

const (
	encodedKeyBytes    = 24
	maxSmallChunkBytes = 32 << 10
	// Small chunks get 1/smallShareDivisor of the capacity, if that reaches fastcache's minimum.
	smallShareDivisor  = 4
	minSmallCacheBytes = 32 << 20
)

// smallCache holds copies of small chunks outside the Go heap, and evicts the oldest. As heap objects they would make
// each garbage collection stall requests for tens of milliseconds (journal/gateway-garbage-collection.md).
type smallCache struct {
	chunks *fastcache.Cache
}

func (c smallCache) acceptsChunk(chunkKey key) bool {
	return c.chunks != nil && chunkKey.size <= maxSmallChunkBytes
}

func (k key) appendEncoded(destination []byte) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, uint64(k.cellID)<<32|uint64(k.offset))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(destination, uint64(k.transactionID)),
		uint64(k.size)<<32|uint64(k.checksum))
}

func (c smallCache) getPayload(chunkKey key) *buffer.Buffer {
	payload := buffer.Get(int(chunkKey.size))
	copied := c.chunks.Get(payload.Bytes()[:0], chunkKey.appendEncoded(make([]byte, 0, encodedKeyBytes)))
	if len(copied) != payload.Len() {
		payload.Release()
		return nil
	}
	return payload
}

func (c smallCache) addPayload(chunkKey key, payload []byte) {
	c.chunks.Set(chunkKey.appendEncoded(make([]byte, 0, encodedKeyBytes)), payload)
}

func (c smallCache) getUsedBytes() uint64 {
	var statistics fastcache.Stats
	if c.chunks != nil {
		c.chunks.UpdateStats(&statistics)
	}
	return statistics.BytesSize
}

// Clear frees the memory that the garbage collector does not manage.
func (c *Cache) Clear() {
	if c != nil && c.small.chunks != nil {
		c.small.chunks.Reset()
	}
}

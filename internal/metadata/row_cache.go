package metadata

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync/atomic"
)

const (
	// cachedRowOverheadBytes is the size of a cachedRow and its slot, plus the allocator's rounding of its data.
	cachedRowOverheadBytes = 56
	typicalCachedRowBytes  = 192
)

// cachedRow is an immutable object row, or the fact that there is none.
type cachedRow struct {
	// data holds the key, followed by the value.
	data      []byte
	keyLength int
}

func newCachedRow(key, value []byte) *cachedRow {
	return &cachedRow{data: slices.Concat(key, value), keyLength: len(key)}
}

func (c *cachedRow) getKey() []byte {
	return c.data[:c.keyLength]
}

// getValue returns nil for an absent row.
func (c *cachedRow) getValue() []byte {
	if len(c.data) == c.keyLength {
		return nil
	}
	return c.data[c.keyLength:]
}

func (c *cachedRow) hasKey(key []byte) bool {
	return c != nil && bytes.Equal(c.getKey(), key)
}

func (c *cachedRow) countBytes() int64 {
	if c == nil {
		return 0
	}
	return int64(len(c.data)) + cachedRowOverheadBytes
}

// rowCache is a lock-free, direct-mapped cache of object rows.
//
// Two rules keep it coherent. After committing a batch, Apply stores a new pointer in the slot of every row that it
// wrote. A reader loads the slot before it opens its iterator, and fills it by compare-and-swap. So if the reader saw
// a row that Apply replaces, either its swap fails or Apply's store follows it.
type rowCache struct {
	seed          maphash.Seed
	slots         []cacheSlot
	capacityBytes int64
	usedBytes     atomic.Int64
}

type cacheSlot struct {
	row atomic.Pointer[cachedRow]
	// writtenIndex is the applied index of the last write to any key of this slot. It is stored before row.
	writtenIndex atomic.Uint64
}

// cacheProbe is the content of a key's slot at one moment. row may be nil or belong to another key.
type cacheProbe struct {
	slot *cacheSlot
	row  *cachedRow
}

// isFlushed reports whether the table files alone hold the probed key's current row. A reader that has not read
// anything yet may then skip the memtables, which have no filters and cost more than all levels together.
func (p cacheProbe) isFlushed(flushedIndex uint64) bool {
	return p.slot.writtenIndex.Load() <= flushedIndex
}

func newRowCache(capacityBytes int64) *rowCache {
	return &rowCache{
		seed:          maphash.MakeSeed(),
		slots:         make([]cacheSlot, capacityBytes/typicalCachedRowBytes+1),
		capacityBytes: capacityBytes,
	}
}

func (c *rowCache) probe(key []byte) cacheProbe {
	slot := &c.slots[maphash.Bytes(c.seed, key)%uint64(len(c.slots))]
	return cacheProbe{slot, slot.row.Load()}
}

// store records a row that Apply has committed.
func (c *rowCache) store(row *cachedRow, appliedIndex uint64) {
	probe := c.probe(row.getKey())
	probe.slot.writtenIndex.Store(appliedIndex)
	row = c.admit(probe, row)
	c.usedBytes.Add(row.countBytes() - probe.slot.row.Swap(row).countBytes())
}

// load reads the row of key and caches it. r must not have read anything before probe was taken.
func (c *rowCache) load(r *reader, probe cacheProbe, key []byte) []byte {
	loaded := newCachedRow(key, r.get(key))
	if row := c.admit(probe, loaded); r.err == nil && probe.slot.row.CompareAndSwap(probe.row, row) {
		c.usedBytes.Add(row.countBytes() - probe.row.countBytes())
	}
	return loaded.getValue()
}

// admit returns row if it fits in place of probe.row, and otherwise a new entry that matches no key.
func (c *rowCache) admit(probe cacheProbe, row *cachedRow) *cachedRow {
	if c.usedBytes.Load()+row.countBytes()-probe.row.countBytes() > c.capacityBytes {
		return &cachedRow{}
	}
	return row
}

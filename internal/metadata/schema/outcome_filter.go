package schema

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

const (
	filterWordsPerBlock = 8
	filterBlockBytes    = 8 * filterWordsPerBlock
	// filterBytesPerID gives about one false positive in 10,000 probes of a full filter.
	filterBytesPerID = 3
)

// OutcomeFilter is a split-block Bloom filter of request IDs, in the layout in which it is stored: blocks of eight
// little-endian 64-bit words. The high half of an ID's XXH3-128 selects a block, and each 6 bits of the low half select
// one bit in one word. A probe therefore reads one cache line.
type OutcomeFilter []byte

// FilterProbe is a hashed request ID. It fits every filter.
type FilterProbe struct {
	blockHash uint64
	masks     [filterWordsPerBlock]uint64
}

func NewOutcomeFilter(idCount uint32) OutcomeFilter {
	blockCount := (int(idCount)*filterBytesPerID + filterBlockBytes - 1) / filterBlockBytes
	return make(OutcomeFilter, blockCount*filterBlockBytes)
}

func NewFilterProbe(requestID []byte) FilterProbe {
	hash := xxh3.Hash128(requestID)
	probe := FilterProbe{blockHash: hash.Hi}
	for index := range probe.masks {
		probe.masks[index] = 1 << (hash.Lo >> (6 * index) & 63)
	}
	return probe
}

func (f OutcomeFilter) getBlock(probe *FilterProbe) *[filterBlockBytes]byte {
	blockIndex, _ := bits.Mul64(probe.blockHash, uint64(len(f)/filterBlockBytes))
	return (*[filterBlockBytes]byte)(f[blockIndex*filterBlockBytes:])
}

func (f OutcomeFilter) Add(probe *FilterProbe) {
	block := f.getBlock(probe)
	for index, mask := range &probe.masks {
		word := block[8*index:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
}

// MayContain has no early exit, so that the processor overlaps the cache misses of consecutive filters.
func (f OutcomeFilter) MayContain(probe *FilterProbe) bool {
	block := f.getBlock(probe)
	var missingBits uint64
	for index, mask := range &probe.masks {
		missingBits |= mask &^ binary.LittleEndian.Uint64(block[8*index:])
	}
	return missingBits == 0
}

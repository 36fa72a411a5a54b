package metadata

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

// outcomeFilter is a split-block Bloom filter of request IDs, in the layout in which it is stored: blocks of eight
// little-endian 64-bit words. The high half of an ID's XXH3-128 selects a block, and each 6 bits of the low half select
// one bit in one word. A probe therefore reads one cache line.
type outcomeFilter []byte

// filterProbe is a hashed request ID. It fits every filter.
type filterProbe struct {
	blockHash uint64
	masks     [filterWordsPerBlock]uint64
}

func newOutcomeFilter(idCount uint32) outcomeFilter {
	blockCount := (int(idCount)*filterBytesPerID + filterBlockBytes - 1) / filterBlockBytes
	return make(outcomeFilter, blockCount*filterBlockBytes)
}

func newFilterProbe(requestID []byte) filterProbe {
	hash := xxh3.Hash128(requestID)
	probe := filterProbe{blockHash: hash.Hi}
	for index := range probe.masks {
		probe.masks[index] = 1 << (hash.Lo >> (6 * index) & 63)
	}
	return probe
}

func (f outcomeFilter) getBlock(probe *filterProbe) *[filterBlockBytes]byte {
	blockIndex, _ := bits.Mul64(probe.blockHash, uint64(len(f)/filterBlockBytes))
	return (*[filterBlockBytes]byte)(f[blockIndex*filterBlockBytes:])
}

func (f outcomeFilter) add(probe *filterProbe) {
	block := f.getBlock(probe)
	for index, mask := range &probe.masks {
		word := block[8*index:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
}

// mayContain has no early exit, so that the processor overlaps the cache misses of consecutive filters.
func (f outcomeFilter) mayContain(probe *filterProbe) bool {
	block := f.getBlock(probe)
	var missingBits uint64
	for index, mask := range &probe.masks {
		missingBits |= mask &^ binary.LittleEndian.Uint64(block[8*index:])
	}
	return missingBits == 0
}

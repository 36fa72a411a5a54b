// Package stripecode is the Reed-Solomon code of stripes. Its output is a stored format.
//
// A chunk is cut into k contiguous data shards, which are padded with zeros to a multiple of 64 bytes. Parity shard r,
// counted from k, is the sum of each data shard c divided by (r XOR c), in GF(256) with the polynomial 0x11d. A shard
// therefore depends only on the chunk, on k and on its own index.
package stripecode

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

const shardAlignmentBytes = 64

// Code encodes and decodes the stripes of one shape. It is safe for concurrent use.
type Code struct {
	dataCount, parityCount int
	encoder                reedsolomon.Encoder
}

// codes maps the numbers of data and parity shards to their *Code, which caches the inverted matrices.
var codes sync.Map

// Get returns the code with dataCount data shards and parityCount parity shards. It panics unless both are positive
// and their sum is at most 256.
func Get(dataCount, parityCount int) *Code {
	shape := [2]int{dataCount, parityCount}
	code, isKnown := codes.Load(shape)
	if !isKnown {
		encoder, err := reedsolomon.New(dataCount, parityCount,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(fmt.Sprintf("stripecode: shape %d+%d: %v", dataCount, parityCount, err))
		}
		code, _ = codes.LoadOrStore(shape, &Code{dataCount, parityCount, encoder})
	}
	return code.(*Code)
}

// ComputeShardBytes returns the size of each shard of a chunk of chunkBytes.
func (c *Code) ComputeShardBytes(chunkBytes int) int {
	unitBytes := c.dataCount * shardAlignmentBytes
	return (chunkBytes + unitBytes - 1) / unitBytes * shardAlignmentBytes
}

// EncodeShard overwrites destination, which has ComputeShardBytes(len(chunk)) bytes, with the shard at index.
func (c *Code) EncodeShard(destination, chunk []byte, index int) error {
	shardBytes := c.ComputeShardBytes(len(chunk))
	if len(destination) != shardBytes || index < 0 || index >= c.dataCount+c.parityCount {
		return fmt.Errorf("shard %d has %d bytes, expected an index below %d and %d bytes",
			index, len(destination), c.dataCount+c.parityCount, shardBytes)
	}
	if index < c.dataCount {
		copyPadded(destination, chunk[min(len(chunk), index*shardBytes):])
		return nil
	}
	shards, isRequired := make([][]byte, c.dataCount+c.parityCount), make([]bool, c.dataCount+c.parityCount)
	for dataIndex := range c.dataCount {
		rest := chunk[min(len(chunk), dataIndex*shardBytes):]
		if len(rest) < shardBytes {
			padded := buffer.Get(shardBytes)
			defer padded.Release()
			copyPadded(padded.Bytes(), rest)
			rest = padded.Bytes()
		}
		shards[dataIndex] = rest[:shardBytes]
	}
	shards[index], isRequired[index] = destination[:0], true
	if err := c.encoder.ReconstructSome(shards, isRequired); err != nil {
		return err
	}
	copy(destination, shards[index]) // The library may have used other memory.
	return nil
}

// copyPadded clears the rest of destination, because a pooled buffer holds the bytes of other objects.
func copyPadded(destination, source []byte) {
	clear(destination[copy(destination, source):])
}

// Decode overwrites chunk with the bytes that shards encode. shards has nil for each missing shard, and is not
// modified. Decode verifies nothing: for shards that are wrong or in the wrong order, it returns wrong bytes.
func (c *Code) Decode(chunk []byte, shards [][]byte) error {
	if len(shards) != c.dataCount+c.parityCount {
		return fmt.Errorf("stripe has %d shards, expected %d", len(shards), c.dataCount+c.parityCount)
	}
	shardBytes, isComplete := c.ComputeShardBytes(len(chunk)), true
	shards = slices.Clone(shards)
	for index, shard := range shards {
		if shard != nil && len(shard) != shardBytes {
			return fmt.Errorf("shard %d has %d bytes, expected %d", index, len(shard), shardBytes)
		}
		if shard == nil && index < c.dataCount {
			missing := buffer.Get(shardBytes)
			defer missing.Release()
			shards[index], isComplete = missing.Bytes()[:0], false
		}
	}
	if !isComplete {
		if err := c.encoder.ReconstructData(shards); err != nil {
			return err
		}
	}
	for index, shard := range shards[:c.dataCount] {
		copy(chunk[min(len(chunk), index*shardBytes):], shard)
	}
	return nil
}

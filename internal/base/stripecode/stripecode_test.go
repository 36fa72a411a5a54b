package stripecode

import (
	"bytes"
	"hash/crc32"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// encodeShards starts from dirty memory, as a pooled buffer is.
func encodeShards(t testing.TB, code *Code, chunk []byte) [][]byte {
	shards := make([][]byte, code.dataCount+code.parityCount)
	for index := range shards {
		shards[index] = bytes.Repeat([]byte{0xa5}, code.ComputeShardBytes(len(chunk)))
		require.NoError(t, code.EncodeShard(shards[index], chunk, index))
	}
	return shards
}

func multiplyInField(left, right byte) (product byte) {
	for factor := uint(left); right != 0; right >>= 1 {
		if right&1 != 0 {
			product ^= byte(factor)
		}
		if factor <<= 1; factor > 0xff {
			factor ^= 0x11d
		}
	}
	return product
}

// computeShardByDefinition uses nothing of the library.
func computeShardByDefinition(chunk []byte, dataCount, index int) []byte {
	shardBytes := (len(chunk) + dataCount*64 - 1) / (dataCount * 64) * 64
	padded := append(slices.Clone(chunk), make([]byte, dataCount*shardBytes-len(chunk))...)
	if index < dataCount {
		return padded[index*shardBytes:][:shardBytes]
	}
	shard := make([]byte, shardBytes)
	for dataIndex := range dataCount {
		inverse := byte(1)
		for multiplyInField(inverse, byte(index^dataIndex)) != 1 {
			inverse++
		}
		for offset := range shard {
			shard[offset] ^= multiplyInField(padded[dataIndex*shardBytes+offset], inverse)
		}
	}
	return shard
}

func TestGoldenVectorsMatchDefinition(t *testing.T) {
	require.NoError(t, CheckGoldenVectors())
	require.Len(t, goldenParityChecksums, 6)
	for dataCount, checksums := range goldenParityChecksums {
		for index, expected := range checksums {
			require.Equal(
				t,
				expected,
				crc32.ChecksumIEEE(computeShardByDefinition(newGoldenChunk(), dataCount, dataCount+index)),
			)
		}
	}
}

func TestSelfCheckFailsForOtherParity(t *testing.T) {
	checksums := goldenParityChecksums[4]
	require.ErrorContains(t, checkGoldenVector(newGoldenChunk(), 5, checksums[:]), "parity shard 0 has checksum")
}

func TestShardDependsOnlyOnChunkDataCountAndIndex(t *testing.T) {
	buffer.EnablePoisoning()
	for _, size := range []int{1, 63, 64, 65, 511, 512, 513, 5000} {
		chunk := newGoldenChunk()[:size]
		for dataCount := 3; dataCount <= 8; dataCount++ {
			for parityCount := 2; parityCount <= 4; parityCount++ {
				for index, shard := range encodeShards(t, Get(dataCount, parityCount), chunk) {
					require.Equal(t, computeShardByDefinition(chunk, dataCount, index), shard,
						"size %d, shape %d+%d, index %d", size, dataCount, parityCount, index)
				}
			}
		}
	}
}

func TestExactlySubsetsOfDataCountShardsDecode(t *testing.T) {
	chunk := newGoldenChunk()[:3001]
	for dataCount := 3; dataCount <= 8; dataCount++ {
		for parityCount := 2; parityCount <= 4; parityCount++ {
			code := Get(dataCount, parityCount)
			shards := encodeShards(t, code, chunk)
			for mask := range uint(1) << len(shards) {
				subset, decoded := slices.Clone(shards), make([]byte, len(chunk))
				for index := range subset {
					if mask>>index&1 == 0 {
						subset[index] = nil
					}
				}
				err := code.Decode(decoded, subset)
				require.Equal(t, bits.OnesCount(mask) >= dataCount, err == nil, "mask %b: %v", mask, err)
				require.True(t, err != nil || bytes.Equal(chunk, decoded), "shape %d+%d, mask %b", dataCount, parityCount, mask)
			}
		}
	}
}

// This is why every caller verifies the decoded chunk.
func TestDecodeReturnsWrongBytesForSwappedShards(t *testing.T) {
	code, chunk := Get(4, 2), newGoldenChunk()
	shards, decoded := encodeShards(t, code, chunk), make([]byte, len(chunk))
	shards[0], shards[1], shards[4], shards[5] = nil, nil, shards[5], shards[4]
	require.NoError(t, code.Decode(decoded, shards))
	require.NotEqual(t, chunk, decoded)
}

func TestWrongSizesAreErrors(t *testing.T) {
	code, chunk := Get(4, 2), newGoldenChunk()
	shards := encodeShards(t, code, chunk)
	require.Error(t, code.EncodeShard(shards[0][1:], chunk, 0))
	require.Error(t, code.EncodeShard(shards[0], chunk, 6))
	require.Error(t, code.Decode(chunk, shards[1:]))
	shards[2] = shards[2][1:]
	require.ErrorContains(t, code.Decode(chunk, shards), "shard 2 has")
}

func BenchmarkCheckGoldenVectors(b *testing.B) {
	for b.Loop() {
		require.NoError(b, checkAllGoldenVectors())
	}
}

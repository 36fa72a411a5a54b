package stripecode

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
)

// goldenChunkBytes leaves padding in every shape, and is long enough for the library's vector instructions.
const goldenChunkBytes = 20_011

// goldenParityChecksums holds, by the number of data shards, the CRC32 of each parity shard of newGoldenChunk. A test
// derives them from the definition of the code, without the library.
var goldenParityChecksums = map[int][4]uint32{
	3: {0x4584e24f, 0x3ebfec0a, 0x1c559837, 0x8024beca},
	4: {0x2890983c, 0xe9fc45a7, 0x61caf1a3, 0x960a0d09},
	5: {0x2ec35f2d, 0x7ca8722a, 0x619b6668, 0x53727978},
	6: {0x0c9ed266, 0x30cf6137, 0x6b0f7044, 0xf3478ea7},
	7: {0x02acc553, 0xc664590c, 0x221150a6, 0x46f3285f},
	8: {0xe03d24de, 0xe41a6507, 0xa67ad2a1, 0x65b2e8eb},
}

func newGoldenChunk() []byte {
	chunk := make([]byte, goldenChunkBytes)
	for offset := range chunk {
		chunk[offset] = byte(uint32(offset+1) * uint32(offset+7) * 0x9e3779b1 >> 24)
	}
	return chunk
}

// CheckGoldenVectors returns an error unless the library, with the instructions that it selects on this processor,
// computes the stored format. A node that fails it would write fragments that no other can decode.
// It runs once per process.
func CheckGoldenVectors() error {
	return checkOnce()
}

var checkOnce = sync.OnceValue(checkAllGoldenVectors)

func checkAllGoldenVectors() error {
	chunk := newGoldenChunk()
	for dataCount, checksums := range goldenParityChecksums {
		if err := checkGoldenVector(chunk, dataCount, checksums[:]); err != nil {
			return fmt.Errorf("self-check of the Reed-Solomon code with %d data shards failed: %w", dataCount, err)
		}
	}
	return nil
}

func checkGoldenVector(chunk []byte, dataCount int, parityChecksums []uint32) error {
	code, shards := Get(dataCount, len(parityChecksums)), make([][]byte, dataCount+len(parityChecksums))
	for index := range shards {
		shards[index] = make([]byte, code.ComputeShardBytes(len(chunk)))
		if err := code.EncodeShard(shards[index], chunk, index); err != nil {
			return err
		}
	}
	for index, expected := range parityChecksums {
		if actual := crc32.ChecksumIEEE(shards[dataCount+index]); actual != expected {
			return fmt.Errorf("parity shard %d has checksum %08x, expected %08x", index, actual, expected)
		}
	}
	clear(shards[:len(parityChecksums)])
	decoded := make([]byte, len(chunk))
	if err := code.Decode(decoded, shards); err != nil {
		return err
	}
	if !bytes.Equal(decoded, chunk) {
		return errors.New("the decoded chunk differs from the encoded one")
	}
	return nil
}

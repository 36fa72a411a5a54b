// Package stripeio encodes, reads and verifies the fragments of stripes (R29), for clients, volumes and recovery.
//
// A fragment is a shard of package stripecode followed by the protocol.BlockChecksums of the whole chunk. It holds the
// stored bytes of the chunk, so nothing here needs an encryption key.
package stripeio

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/stripecode"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ErrUndecodable is wrapped by the error of fragments that each have their checksum, but do not give the chunk.
var ErrUndecodable = errors.New("intact fragments do not decode to the chunk")

// OpenFunc verifies content, which holds the blocks of a chunk from the offset start on, and may then decrypt it in
// place. table is that of the whole chunk, and has not been verified.
type OpenFunc func(table protocol.BlockChecksums, start int, content *buffer.Buffer) error

// NewChecksumVerifier returns the OpenFunc that verifies against the checksum of chunk, and decrypts nothing.
func NewChecksumVerifier(chunk *protocol.Chunk) OpenFunc {
	return func(table protocol.BlockChecksums, start int, content *buffer.Buffer) error {
		return protocol.VerifyBlocks(chunk.Checksum, table, start/protocol.BlockBytes, content.Bytes())
	}
}

func getCode(shape protocol.Shape) *stripecode.Code {
	return stripecode.Get(int(shape.GetDataCount()), int(shape.GetParityCount()))
}

// ComputeFragmentBytes returns the size of each fragment of chunk, which has a stripe.
func ComputeFragmentBytes(chunk *protocol.Chunk) int {
	size := int(chunk.Size)
	tableBytes := crc32.Size * protocol.CountBlocks(size)
	if len(chunk.Encryption) > 0 {
		tableBytes += chunkcipher.ComputeSealBytes(size)
	}
	return getCode(chunk.Stripe).ComputeShardBytes(size) + tableBytes
}

// ValidateFragment returns a protocol.Code_INVALID_ARGUMENT error unless the other functions accept fragment.
func ValidateFragment(fragment *protocol.Fragment) error {
	if err := protocol.ValidateShape(fragment); err != nil {
		return err
	}
	if count := fragment.DataCount + fragment.ParityCount; fragment.Index >= count || fragment.ChunkSize == 0 ||
		fragment.ChunkSize > protocol.MaxChunkBytes {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"fragment has index %d and chunk size %d, expected less than %d, and 1 to %d",
			fragment.Index, fragment.ChunkSize, count, protocol.MaxChunkBytes)
	}
	return nil
}

// GetTable returns the table of the chunk at the end of payload, which is the fragment that description describes.
func GetTable(description *protocol.Fragment, payload []byte) protocol.BlockChecksums {
	return payload[min(getCode(description).ComputeShardBytes(int(description.ChunkSize)), len(payload)):]
}

// EncodeFragment returns the fragment at index, which the caller releases. content and table are those of the chunk.
func EncodeFragment(
	shape protocol.Shape, index int, content []byte, table protocol.BlockChecksums,
) (*buffer.Buffer, error) {
	code := getCode(shape)
	shardBytes := code.ComputeShardBytes(len(content))
	fragment := buffer.Get(shardBytes + len(table))
	if err := code.EncodeShard(fragment.Bytes()[:shardBytes], content, index); err != nil {
		fragment.Release()
		return nil, err
	}
	copy(fragment.Bytes()[shardBytes:], table)
	return fragment, nil
}

// DecodeChunk returns the content of chunk after open has accepted it (R10), and its table. The caller releases the
// content. fragments has nil for each missing one. If open refuses the first result and a fragment is to spare,
// DecodeChunk tries again without each in turn.
func DecodeChunk(
	chunk *protocol.Chunk, fragments [][]byte, open OpenFunc,
) (*buffer.Buffer, protocol.BlockChecksums, error) {
	content := buffer.Get(int(chunk.Size))
	table, firstErr := decodeInto(content, chunk.Stripe, fragments, open)
	for index, err := 0, firstErr; err != nil; index++ {
		if index == len(fragments) {
			content.Release()
			return nil, nil, fmt.Errorf("%w: %s", ErrUndecodable, firstErr.Error()) // Its code would blame a volume.
		}
		if others := slices.Clone(fragments); others[index] != nil {
			others[index] = nil
			table, err = decodeInto(content, chunk.Stripe, others, open)
		}
	}
	return content, slices.Clone(table), nil
}

// decodeInto returns a table that refers to one of fragments.
func decodeInto(
	content *buffer.Buffer, shape protocol.Shape, fragments [][]byte, open OpenFunc,
) (table protocol.BlockChecksums, _ error) {
	code := getCode(shape)
	shardBytes, shards := code.ComputeShardBytes(content.Len()), make([][]byte, len(fragments))
	for index, fragment := range fragments {
		if len(fragment) > shardBytes {
			shards[index], table = fragment[:shardBytes], fragment[shardBytes:]
		}
	}
	if err := code.Decode(content.Bytes(), shards); err != nil {
		return nil, err
	}
	return table, open(table, 0, content)
}

// VerifyFragments returns the checksum of each of fragments if all are the encoding of chunk. It decodes without the
// first data fragments, so that the parity has given the chunk once, encodes again, and compares every byte.
func VerifyFragments(chunk *protocol.Chunk, fragments [][]byte) (checksums []uint32, _ error) {
	content, sources := buffer.Get(int(chunk.Size)), slices.Clone(fragments)
	defer content.Release()
	clear(sources[:chunk.Stripe.ParityCount])
	table, err := decodeInto(content, chunk.Stripe, sources, NewChecksumVerifier(chunk))
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrUndecodable, err.Error())
	}
	for index, fragment := range fragments {
		expected, err := EncodeFragment(chunk.Stripe, index, content.Bytes(), table)
		isEqual := bytes.Equal(fragment, expected.Bytes())
		if expected.Release(); err != nil {
			return nil, err
		} else if !isEqual {
			return nil, fmt.Errorf("%w: fragment %d differs from the encoding of the chunk", ErrUndecodable, index)
		}
		checksums = append(checksums, protocol.ComputeChunkChecksum(fragment))
	}
	return checksums, nil
}

package chunkio

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
)

// codec is the part of writing and reading a chunk that depends on its protocol.Layout. Clients write no stripe, and
// read one with Reader.readStripe.
type codec interface {
	// getShard returns what the volume at shardIndex stages. The result shares the caller's reference to the payload.
	getShard(chunk sealedChunk, shardIndex int) shard
	// readBlocks has the contract of Reader.Read.
	readBlocks(
		ctx context.Context, reader *Reader, blocks BlockRange, silenceTimeout time.Duration,
	) (*buffer.Buffer, error)
}

// sealedChunk is a whole chunk after its encryption.
type sealedChunk struct {
	description *protocol.ChunkWrite
	payload     *buffer.Buffer
	seal        chunkcipher.Seal
}

// shard is the content of one protocol.StageRequest.
type shard struct {
	payload  *buffer.Buffer
	seal     chunkcipher.Seal
	checksum uint32
	// isReadSoon means that the chunk is a whole object whose readers will prefer this shard.
	isReadSoon bool
}

func getCodec(layout protocol.Layout) codec {
	if layout.CountRequired() != 1 {
		panic(fmt.Sprintf("chunkio: no codec reads a chunk from %d shards", layout.CountRequired()))
	}
	return replicaCodec{}
}

// replicaCodec stores the whole chunk in every shard.
type replicaCodec struct{}

func (replicaCodec) getShard(chunk sealedChunk, shardIndex int) shard {
	write := chunk.description
	preferredIndex := selectReplica(write.Checksum, 0, write.GetLayout().CountShards())
	return shard{
		payload: chunk.payload, seal: chunk.seal, checksum: write.Checksum,
		isReadSoon: write.Owner.UploadId == 0 && shardIndex == preferredIndex,
	}
}

// readBlocks reads one replica. Ciphertext arrives without a MAC, so a tag that does not match may be the network's
// fault. The read is then repeated with a MAC, under which an altered reply ends its connection, and only that read
// reports damage (R25).
func (replicaCodec) readBlocks(
	ctx context.Context, reader *Reader, blocks BlockRange, silenceTimeout time.Duration,
) (*buffer.Buffer, error) {
	payload, err := reader.readReplicas(ctx, blocks, silenceTimeout, len(blocks.Chunk.Encryption) > 0)
	if errors.Is(err, errMismatchWithoutMAC) {
		return reader.readReplicas(ctx, blocks, silenceTimeout, false)
	}
	return payload, err
}

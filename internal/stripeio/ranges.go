package stripeio

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ReadBlocks returns the content of the chunk from the offset start to end, which the caller releases. Each offset is
// a multiple of protocol.BlockBytes or the size of the chunk. It reads only the data fragments that the range overlaps,
// and decodes the whole chunk if one of those fails, is slow or is suspected.
func (s *Stripe) ReadBlocks(ctx context.Context, start, end int) (*buffer.Buffer, error) {
	if err := ValidateChunk(s.Chunk); err != nil {
		return nil, err
	}
	isWhole := end-start == int(s.Chunk.Size)
	if !isWhole {
		if content := s.readOverlappedShards(ctx, start, end); content != nil {
			return content, nil
		}
	}
	content, _, err := s.ReadChunk(ctx)
	if err != nil || isWhole {
		return content, err
	}
	defer content.Release()
	return buffer.Clone(content.Bytes()[start:end]), nil
}

// planRange returns a piece for each shard that the range overlaps. The last piece may instead hold only the table.
func (s *Stripe) planRange(start, end, shardBytes int) (pieces []piece, tablePieceIndex int) {
	fragmentBytes := ComputeFragmentBytes(s.Chunk)
	newPiece := func(index, start, end int) piece {
		end = protocol.CountBlocks(end) * protocol.BlockBytes
		if end >= shardBytes {
			end = fragmentBytes // The table follows the shard.
		}
		return piece{index, start - start%protocol.BlockBytes, end}
	}
	for index := start / shardBytes; index*shardBytes < end; index++ {
		offset := index * shardBytes
		pieces = append(pieces, newPiece(index, max(start-offset, 0), min(end-offset, shardBytes)))
	}
	if pieces[0].end == fragmentBytes {
		return pieces, 0
	}
	return append(pieces, newPiece(pieces[0].fragmentIndex, shardBytes, fragmentBytes)), len(pieces)
}

// readOverlappedShards returns nil unless the data fragments give verified content.
func (s *Stripe) readOverlappedShards(ctx context.Context, start, end int) *buffer.Buffer {
	shardBytes := getCode(s.Chunk.Stripe).ComputeShardBytes(int(s.Chunk.Size))
	pieces, tablePieceIndex := s.planRange(start, end, shardBytes)
	isSuspected := func(p piece) bool { return s.getHealth(s.Chunk.Replicas[p.fragmentIndex]).IsSuspected() }
	if slices.ContainsFunc(pieces, isSuspected) {
		return nil
	}
	replies, err := s.readPieces(ctx, pieces, len(pieces), true)
	if err != nil {
		return nil
	}
	defer releasePayloads(replies)
	content := buffer.Get(end - start)
	for index, p := range pieces {
		offset := p.fragmentIndex*shardBytes + p.start
		shard := replies[index].Payload.Bytes()[:min(p.end, shardBytes)-p.start]
		if offset < end {
			copy(content.Bytes()[max(offset-start, 0):], shard[max(start-offset, 0):])
		}
	}
	table := replies[tablePieceIndex].Payload.Bytes()[shardBytes-pieces[tablePieceIndex].start:]
	if s.getOpenFunc()(table, start, content) != nil {
		content.Release()
		return nil
	}
	return content
}

package chunkcache

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestSmallChunksAreCopiedAndBounded(t *testing.T) {
	const chunkCount = 8000
	cache := New(smallShareDivisor * minSmallCacheBytes)
	defer cache.Clear()
	describeChunk := func(index int) (*protocol.Chunk, []byte) {
		content := bytes.Repeat([]byte{byte(index)}, 1+index*37%maxSmallChunkBytes)
		return &protocol.Chunk{Size: uint32(len(content)),
			Replicas: []*protocol.Replica{{TransactionId: protocol.TransactionID(index)}}}, content
	}
	for index := range chunkCount {
		chunk, content := describeChunk(index)
		cache.Add(Segment{Chunk: chunk, End: len(content)}, buffer.Wrap(content))
		clear(content)
	}
	for index := range chunkCount {
		chunk, expected := describeChunk(index)
		if actual := cache.Get(Segment{Chunk: chunk, End: len(expected)}); actual != nil {
			require.Equal(t, expected, actual.Bytes())
		}
	}
	statistics := cache.GetStatistics()
	require.Positive(t, statistics.HitCount)
	require.Positive(t, statistics.MissCount)
	require.LessOrEqual(t, statistics.UsedBytes, uint64(minSmallCacheBytes))
}

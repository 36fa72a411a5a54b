package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestChunkListsOfOpenDownloadsStayWithinTheirBudget(t *testing.T) {
	const chunkCount = 5000
	response := &protocol.LookupResponse{Object: &protocol.Object{}}
	for index := range chunkCount {
		response.Chunks = append(response.Chunks, &protocol.Chunk{Size: uint32(index), Encryption: make([]byte, 80)})
	}
	store := &Client{chunkListBudget: memory.NewBudget(int64(response.SizeVT()))}
	for _, maxCount := range []int{chunkCount, memory.ExemptBytes / 80} {
		object := Object{download: newDownload(t.Context(), store, nil, &protocol.LookupRequest{}, response)}
		defer object.Close()
		count := 0
		for list := object.download.chunks; !list.isEmpty(); list.removeFirst() {
			require.LessOrEqual(t, cap(list.decoded), decodedChunkCount)
			require.True(t, response.Chunks[count].EqualVT(list.getFirst()))
			count++
		}
		require.InEpsilon(t, maxCount, count, 0.1)
	}
	t.Cleanup(func() { require.Zero(t, store.chunkListBudget.GetUsedBytes()) })
}

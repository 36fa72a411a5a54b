package fsck

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func newChunk(ids ...protocol.TransactionID) *protocol.Chunk {
	chunk := &protocol.Chunk{}
	for _, id := range ids {
		chunk.Replicas = append(chunk.Replicas, &protocol.Replica{TransactionId: id})
	}
	return chunk
}

func TestWriteSetHoldsOnlyWritesWithAllTheirReplicas(t *testing.T) {
	set, expected := writeSet{}, []protocol.TransactionID{1, 8, idsPerBitmap - 1, idsPerBitmap, 2*idsPerBitmap + 7}
	for _, id := range expected {
		set.addChunk(newChunk(id, id, id))
	}
	set.addChunk(newChunk(2, 2, 3)) // The replica that was copied may remain as an orphan.
	for id := range protocol.TransactionID(4 * idsPerBitmap) {
		require.Equal(t, slices.Contains(expected, id), set.contains(id), "transaction %d", id)
	}
}

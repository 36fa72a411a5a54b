package client

import (
	"slices"

	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// decodedChunkCount is the number of chunks that a download keeps decoded. One takes about 8 times its encoded size.
	decodedChunkCount = 8
	// The chunk lists of all downloads together get 1/chunkListDivisor of Config.BufferBytes.
	chunkListDivisor = 4
	// Beyond wholeLookupUtilization of that, a lookup returns only the chunks that need no reservation.
	wholeLookupUtilization = 0.75
)

// chunkList holds consecutive chunks of a version, so that a download outlasts the version's removal from the metadata.
// A copy of a chunkList is not affected by changes of the original.
type chunkList struct {
	// decoded is empty only if pages is too.
	decoded []*protocol.Chunk
	// pages holds the further chunks, as encoded protocol.LookupResponse messages.
	pages [][]byte
}

// newChunkList keeps at least the first of chunks, and all if budget has room. The caller releases the reservation.
func newChunkList(chunks []*protocol.Chunk, budget *memory.Budget) (chunkList, memory.Reservation) {
	if len(chunks) <= decodedChunkCount {
		return chunkList{decoded: chunks}, memory.Reservation{}
	}
	list, laterChunks := chunkList{decoded: slices.Clone(chunks[:decodedChunkCount])}, chunks[decodedChunkCount:]
	remainingBytes := (&protocol.LookupResponse{Chunks: laterChunks}).SizeVT()
	reservation, ok := budget.TryReserve(remainingBytes, 1)
	if !ok {
		remainingBytes = memory.ExemptBytes
	}
	for page := range slices.Chunk(laterChunks, decodedChunkCount) {
		encoded, _ := (&protocol.LookupResponse{Chunks: page}).MarshalVT() // The generated encoders do not fail.
		if remainingBytes -= len(encoded); remainingBytes < 0 {
			break
		}
		list.pages = append(list.pages, encoded)
	}
	return list, reservation
}

func (l *chunkList) isEmpty() bool {
	return len(l.decoded) == 0
}

func (l *chunkList) getFirst() *protocol.Chunk {
	return l.decoded[0]
}

func (l *chunkList) removeFirst() {
	if l.decoded = l.decoded[1:]; l.isEmpty() && len(l.pages) > 0 {
		var page protocol.LookupResponse
		_ = page.UnmarshalVT(l.pages[0]) // newChunkList has encoded it.
		l.decoded, l.pages = page.Chunks, l.pages[1:]
	}
}

package fsck

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

const idsPerBitmap = 4096

// writeSet holds transactions of which a row has named all 3 replicas during the check. A transaction is staged on no
// other volume, so none of its replicas was an orphan when the check began.
//
// The IDs of a term are consecutive, so bitmaps take about one bit per transaction that the cluster has begun.
type writeSet map[protocol.TransactionID]*[idsPerBitmap / 8]byte

// addChunk adds the transaction that wrote chunk, unless a copy has replaced one of its replicas.
func (s writeSet) addChunk(chunk *protocol.Chunk) {
	if len(chunk.Replicas) != chunk.GetLayout().CountShards() {
		return
	}
	id := chunk.Replicas[0].TransactionId
	if slices.ContainsFunc(chunk.Replicas, func(replica *protocol.Replica) bool { return replica.TransactionId != id }) {
		return
	}
	bitmap := s[id/idsPerBitmap]
	if bitmap == nil {
		bitmap = new([idsPerBitmap / 8]byte)
		s[id/idsPerBitmap] = bitmap
	}
	bitmap[id%idsPerBitmap/8] |= 1 << (id % 8)
}

func (s writeSet) contains(id protocol.TransactionID) bool {
	bitmap := s[id/idsPerBitmap]
	return bitmap != nil && bitmap[id%idsPerBitmap/8]&(1<<(id%8)) != 0
}

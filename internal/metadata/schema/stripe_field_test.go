package schema

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func newStripedRow() ChunkRow {
	chunk := NewChunkRow(&protocol.Prepare{
		TransactionId: protocol.NewTransactionID(1, 2), VolumeIds: []protocol.VolumeID{1, 2, 3},
		Write: &protocol.ChunkWrite{Size: 100, Checksum: 7},
	})
	chunk.Convert(&protocol.Prepare{
		TransactionId: protocol.NewTransactionID(3, 4), VolumeIds: []protocol.VolumeID{4, 5, 6, 7, 8},
		Conversion: &protocol.Conversion{DataCount: 3, ParityCount: 2},
	}, []uint32{0xa0, 0xa1, 0xa2, 0xa3, 0xa4}, 99)
	return chunk
}

// A change of these bytes needs a new format version.
func TestFormatOfStripeIsStable(t *testing.T) {
	chunk := newStripedRow()
	require.Equal(t, "0102"+"020406"+"6407000000"+"081e"+"0302"+"0304"+"63"+
		"08a00000000aa10000000ca20000000ea300000010a4000000", hex.EncodeToString(chunk.AppendTo(nil)))
	chunk.Replicas.Replace(1, ReplicaName{9, protocol.NewTransactionID(5, 6)})
	chunk.ClearFormerReplicas()
	require.Equal(t, "0102"+"000000"+"6407000000"+"0820"+"0302"+"0304"+"00"+
		"08a0000000130506a10000000ca20000000ea300000010a4000000", hex.EncodeToString(chunk.AppendTo(nil)))
	row, decoded := ObjectRow{Kind: ObjectSingleChunk, Chunk: chunk}, ObjectRow{}
	require.NoError(t, decoded.Decode(row.AppendTo(nil)))
	require.Equal(t, chunk, decoded.Chunk)
}

func TestChangeOfCopiedStripeLeavesOriginal(t *testing.T) {
	original := newStripedRow()
	first, second := original, original
	first.Replicas.Replace(0, ReplicaName{9, 9})
	second.ClearFormerReplicas()
	require.Equal(t, newStripedRow(), original)
}

func TestMalformedStripeFieldIsRefused(t *testing.T) {
	chunk := newStripedRow()
	value := chunk.appendStripeField(nil)[2:]
	require.True(t, new(ChunkRow).decodeStripeField(value))
	for length := range value {
		require.False(t, new(ChunkRow).decodeStripeField(value[:length]), "length %d", length)
	}
	require.False(t, new(ChunkRow).decodeStripeField(append(value, 0)))
	value[0] = protocol.MaxDataFragmentCount + 1
	require.False(t, new(ChunkRow).decodeStripeField(value))
}

package metadata

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetStripeCounts returns nil if no chunk is a stripe.
func (s *Store) GetStripeCounts() *protocol.StripeCounts {
	return s.getStateRow().Stripes
}

// describeFormerReplicas adds those of chunk, if it has any, to fields.
func describeFormerReplicas(fields dumpedFields, chunk *schema.ChunkRow) dumpedFields {
	var replicas []protocol.JSONMessage
	for _, name := range chunk.ListFormerReplicas() {
		replica := &protocol.Replica{VolumeId: name.VolumeID, TransactionId: name.TransactionID}
		replicas = append(replicas, protocol.JSONMessage{Message: replica})
	}
	if len(replicas) > 0 {
		fields["former_replicas"], fields["conversion_index"] = replicas, chunk.GetConversionIndex()
	}
	return fields
}

// describeChunkRow returns the value of a row of schema.TableChunk for Dump.
func describeChunkRow(chunk *schema.ChunkRow) any {
	message := protocol.JSONMessage{Message: chunk.ToMessage()}
	if chunk.GetConversionIndex() == 0 {
		return message
	}
	return describeFormerReplicas(dumpedFields{"chunk": message}, chunk)
}

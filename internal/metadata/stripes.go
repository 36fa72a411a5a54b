package metadata

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetStripeCounts returns nil if no chunk is a stripe.
func (s *Store) GetStripeCounts() *protocol.StripeCounts {
	return s.getStateRow().Stripes
}

// describeFormerReplicas adds the log index of the conversion to fields, if chunk has former replicas.
func describeFormerReplicas(fields dumpedFields, chunk *schema.ChunkRow) dumpedFields {
	if index := chunk.GetConversionIndex(); index != 0 {
		fields["conversion_index"] = index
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

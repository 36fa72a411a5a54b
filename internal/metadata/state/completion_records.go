package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// From cluster version 1 on, part 0 of an upload has at most one chunk, its protocol.CompletionRecord. It is repaired,
// moved and freed with the upload's other chunks, but is no part of the content.

func (m *Machine) isCompletionRecord(owner *protocol.Owner) bool {
	return owner.IsCompletionRecord() && m.state.ClusterVersion >= protocol.ClusterVersion1
}

// putCompletionRecord commits a transaction as the record of an open upload, in place of any earlier one.
func (m *Machine) putCompletionRecord(
	reference *protocol.UploadReference, prepare *protocol.Prepare,
) *protocol.Outcome {
	if _, refusal := m.findOpenUpload(reference); refusal != nil {
		return refusal
	}
	if key, value := schema.FindCompletionRecord(m.batch, reference.UploadId); key != nil {
		m.sweepRow(key, value, false)
	}
	chunk := schema.NewChunkRow(prepare)
	m.setChunk(prepare.Write.Owner, &chunk)
	return &protocol.Outcome{}
}

// removeWrongCompletionRecord frees a record that a concurrent attempt wrote for other parts than those of completion.
func (m *Machine) removeWrongCompletionRecord(completion *protocol.CompleteUpload) {
	key, value := schema.FindCompletionRecord(m.batch, completion.Upload.UploadId)
	if key != nil && schema.ParseOwnerKey(key).ChunkIndex != protocol.ComputeCompletionRecordIndex(completion.PartIds) {
		m.sweepRow(key, value, false)
	}
}

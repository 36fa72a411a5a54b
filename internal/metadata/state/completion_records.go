package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// From cluster version 1 on, part 0 of an upload holds its protocol.CompletionRecord. It is repaired, moved and freed
// with the upload's other chunks, but is no part of the content. From version 2 on, an open upload has one for each
// list of parts, because any of several concurrent completions may apply. A completed upload has at most one.

// maxCompletionRecords bounds the records of an open upload, and so the rows that its completion frees.
const maxCompletionRecords = 16

func (m *Machine) isCompletionRecord(owner *protocol.Owner) bool {
	return owner.IsCompletionRecord() && m.state.ClusterVersion >= protocol.ClusterVersion1
}

// putCompletionRecord commits a transaction as a record of an open upload. It replaces the record of the same parts
// or, at the limit, the oldest one.
func (m *Machine) putCompletionRecord(
	reference *protocol.UploadReference, prepare *protocol.Prepare,
) *protocol.Outcome {
	upload, refusal := m.findOpenUpload(reference)
	if refusal != nil {
		return refusal
	}
	m.trackCompletionRecord(upload)
	records, limit := m.listCompletionRecords(reference.UploadId), maxCompletionRecords
	if m.state.ClusterVersion < protocol.ClusterVersion2 {
		limit = 1
	}
	index := slices.IndexFunc(records, func(row ChangedRow) bool {
		return schema.ParseOwnerKey(row.Key).ChunkIndex == prepare.Write.Owner.ChunkIndex
	})
	if index >= 0 || len(records) >= limit {
		replaced := records[max(index, 0)]
		m.sweepRow(replaced.Key, replaced.Value, false)
	}
	chunk := schema.NewChunkRow(prepare)
	m.setChunk(prepare.Write.Owner, &chunk)
	return &protocol.Outcome{}
}

// removeWrongCompletionRecord frees each record that another attempt wrote for other parts than those of completion.
func (m *Machine) removeWrongCompletionRecord(completion *protocol.CompleteUpload) {
	for _, row := range m.listCompletionRecords(completion.Upload.UploadId) {
		if schema.ParseOwnerKey(row.Key).ChunkIndex != protocol.ComputeCompletionRecordIndex(completion.PartIds) {
			m.sweepRow(row.Key, row.Value, false)
		}
	}
}

// listCompletionRecords returns the chunk rows of an upload's records, by the transaction ID of their first replica.
func (m *Machine) listCompletionRecords(uploadID uint64) (rows []ChangedRow) {
	for key, value := range schema.ScanPrefix(m.batch, schema.MakeChunkPrefix(uploadID, 0)) {
		rows = append(rows, ChangedRow{bytes.Clone(key), bytes.Clone(value)})
	}
	getTransactionID := func(row ChangedRow) protocol.TransactionID {
		chunk, _ := schema.DecodeChunk(m.batch, row.Key, row.Value)
		return chunk.Replicas.List()[0].TransactionID
	}
	slices.SortStableFunc(rows, func(left, right ChangedRow) int {
		return cmp.Compare(getTransactionID(left), getTransactionID(right))
	})
	return rows
}

package protocol

import (
	"encoding/binary"
	"fmt"
)

// CompletionRecordFormatVersion is the CompletionRecord.FormatVersion that this release writes and reads.
const CompletionRecordFormatVersion = 1

// IsCompletionRecord reports whether the chunk of o is a CompletionRecord and not content.
func (o *Owner) IsCompletionRecord() bool {
	return o.GetUploadId() != 0 && o.PartId == 0
}

// ComputeCompletionRecordIndex returns the chunk index of the record that lists partIDs. It lets the state machine
// tell the record of a completion from that of another attempt.
func ComputeCompletionRecordIndex(partIDs []uint64) uint32 {
	encoded := make([]byte, 0, 8*len(partIDs))
	for _, id := range partIDs {
		encoded = binary.LittleEndian.AppendUint64(encoded, id)
	}
	return ComputeCRC32C(encoded)
}

// DecodeCompletionRecord decodes the payload of a record's chunk.
func DecodeCompletionRecord(payload []byte) (*CompletionRecord, error) {
	record := new(CompletionRecord)
	switch err := record.UnmarshalVT(payload); {
	case err != nil:
		return nil, fmt.Errorf("decode completion record of %d bytes: %w", len(payload), err)
	case record.FormatVersion != CompletionRecordFormatVersion:
		return nil, fmt.Errorf("completion record has format version %d, but this release reads only %d",
			record.FormatVersion, CompletionRecordFormatVersion)
	case len(record.Parts) == 0:
		return nil, fmt.Errorf("completion record of %d bytes lists no part", len(payload))
	}
	return record, nil
}

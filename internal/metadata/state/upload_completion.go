package state

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (m *Machine) completeUpload(completion *protocol.CompleteUpload) *protocol.Outcome {
	upload, refusal := FindUpload(m.batch, completion.Upload)
	if refusal != nil {
		return refusal
	}
	description := upload.Description
	if !m.isUploadOpen(upload) {
		isRetained := upload.Phase == metadatapb.UploadPhase_COMPLETED || m.logTime < upload.ExpiryLogTime
		if isRetained && slices.Equal(upload.PartIds, completion.PartIds) {
			return upload.Completion
		}
		return NewUploadNotFound(description.UploadId)
	}
	attempts := slices.Collect(schema.ScanParts(m.batch, description.UploadId, 1, protocol.MaxPartCount))
	partSizes, refusal := getPartSizes(attempts, completion.PartIds)
	if refusal != nil {
		return refusal
	}
	object, refusal := m.putUploadedObject(description, partSizes, completion)
	if refusal != nil {
		return refusal
	}
	for _, attempt := range attempts {
		if _, isListed := slices.BinarySearch(completion.PartIds, attempt.Description.PartId); !isListed {
			m.removePart(upload, attempt)
		}
	}
	m.removeWrongCompletionRecord(completion)
	m.unlistUpload(upload)
	upload.Phase, upload.PartIds, upload.PartSizes = metadatapb.UploadPhase_COMPLETED, completion.PartIds, partSizes
	// A repeat gets the first result for this long even if the object is replaced.
	upload.ExpiryLogTime = m.logTime + protocol.IdempotencyRetention.Milliseconds()
	upload.Completion = &protocol.Outcome{ModifiedUnixMs: object.GetModifiedUnixMillis(), Object: object.ToMessage()}
	addVersionID(upload.Completion, object)
	m.writeUpload(upload)
	return upload.Completion
}

// getPartSizes returns the sizes of the listed parts, or a refusal. attempts is in ascending part ID.
func getPartSizes(attempts []*metadatapb.Part, partIDs []uint64) ([]uint64, *protocol.Outcome) {
	sizes := make([]uint64, len(partIDs))
	for partIndex, partID := range partIDs {
		number := schema.GetPartNumber(partID)
		index, exists := slices.BinarySearchFunc(attempts, partID, func(part *metadatapb.Part, id uint64) int {
			return cmp.Compare(part.Description.PartId, id)
		})
		if !exists || !attempts[index].IsFinished {
			return nil, newRefusal(protocol.Code_INVALID_PART, "part %d is unfinished or was replaced", number)
		}
		if partIndex > 0 && number <= schema.GetPartNumber(partIDs[partIndex-1]) {
			return nil, newRefusal(protocol.Code_INVALID_PART_ORDER, "part %d follows part %d",
				number, schema.GetPartNumber(partIDs[partIndex-1]))
		}
		sizes[partIndex] = attempts[index].Description.Size
	}
	for partIndex, size := range sizes[:len(sizes)-1] {
		if size < protocol.MinPartBytes {
			return nil, newRefusal(protocol.Code_PART_TOO_SMALL, "part %d has %d bytes, expected at least %d",
				schema.GetPartNumber(partIDs[partIndex]), size, protocol.MinPartBytes)
		}
	}
	return sizes, nil
}

func (m *Machine) putUploadedObject(
	upload *protocol.Upload, partSizes []uint64, completion *protocol.CompleteUpload,
) (*schema.ObjectRow, *protocol.Outcome) {
	object := &schema.ObjectRow{Kind: schema.ObjectUploaded, UploadID: upload.UploadId, Lock: schema.NewLock(upload.Lock)}
	object.IsEncryptedUpload = m.state.RootKeyHash != 0 && upload.UploadId > m.state.LastPlaintextId
	for _, size := range partSizes {
		object.Size += size
	}
	if object.Size > protocol.MaxObjectBytes {
		return nil, newRefusal(protocol.Code_OBJECT_TOO_LARGE, "object has %d bytes, expected at most %d",
			object.Size, protocol.MaxObjectBytes)
	}
	if upload.IsMultipart {
		object.PartCount = uint32(len(partSizes))
	}
	object.SetAttributes(m.unixMillis, completion.Digests, upload.Headers)
	return object, m.replaceObject(ObjectName{
		upload.Bucket, upload.Key,
	}, object, completion.Condition, afterAllTransactions)
}

func validateCompletion(completion *protocol.CompleteUpload) error {
	return cmp.Or(
		validateRange("part count", len(completion.PartIds), 1, protocol.MaxPartCount),
		validateDigests(completion.Digests))
}

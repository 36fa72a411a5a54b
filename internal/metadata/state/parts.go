package state

import (
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxAttemptsPerUpload bounds the rows that CompleteUpload reads.
const maxAttemptsPerUpload = 2 * protocol.MaxPartCount

// findPart returns an open upload and one of its parts that is finished or holds its lease, or a refusal.
func (m *Machine) findPart(
	reference *protocol.UploadReference, partID uint64,
) (*metadatapb.Upload, *metadatapb.Part, *protocol.Outcome) {
	upload, refusal := m.findOpenUpload(reference)
	if refusal != nil {
		return nil, nil, refusal
	}
	part := schema.GetPart(m.batch, reference.UploadId, partID)
	if part == nil || !part.IsFinished && m.logTime >= part.ExpiryLogTime {
		return nil, nil, newLeaseExpired(reference.UploadId, partID)
	}
	return upload, part, nil
}

func newLeaseExpired(uploadID, partID uint64) *protocol.Outcome {
	return newRefusal(protocol.Code_LEASE_EXPIRED, "this attempt at part %d of upload %d has ended",
		schema.GetPartNumber(partID), uploadID)
}

// renewPart writes part and its upload with new expiries.
func (m *Machine) renewPart(upload *metadatapb.Upload, part *metadatapb.Part) {
	part.ExpiryLogTime = m.logTime + protocol.LeaseDuration.Milliseconds()
	m.batch.setRecord(schema.MakePartKey(upload.Description.UploadId, part.Description.PartId), part)
	m.renewUpload(upload)
}

// removePart frees part and its chunks. The caller writes upload.
func (m *Machine) removePart(upload *metadatapb.Upload, part *metadatapb.Part) {
	uploadID, partID := upload.Description.UploadId, part.Description.PartId
	upload.AttemptCount--
	m.trackPart(upload, part, -1)
	m.batch.Delete(schema.MakePartKey(uploadID, partID))
	if part.ChunkCount > 0 {
		m.sweepRows(&metadatapb.Sweep{Prefix: schema.MakeChunkPrefix(uploadID, partID)})
	}
}

func (m *Machine) beginPart(begin *protocol.BeginPart) *protocol.Outcome {
	upload, refusal := m.findOpenUpload(begin.Upload)
	if refusal != nil {
		return refusal
	}
	uploadID := upload.Description.UploadId
	if !upload.Description.IsMultipart && begin.Number != 1 {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "part number is %d, but upload %d is not multipart",
			begin.Number, uploadID)
	}
	if upload.AttemptCount >= maxAttemptsPerUpload {
		return newRefusal(protocol.Code_INVALID_ARGUMENT,
			"upload %d has reached the limit of %d finished and unfinished parts",
			uploadID, maxAttemptsPerUpload)
	}
	upload.AttemptCount++
	partID := schema.MakePartID(begin.Number, m.allocateID())
	part := &metadatapb.Part{Description: &protocol.Part{Number: begin.Number, PartId: partID}}
	m.renewPart(upload, part)
	m.scheduleExpiryCheck(part.ExpiryLogTime, uploadID, partID)
	return &protocol.Outcome{PartId: partID}
}

// renewLease renews only the upload if the renewal names no part.
func (m *Machine) renewLease(renewal *protocol.RenewLease) *protocol.Outcome {
	if renewal.PartId == 0 {
		upload, refusal := m.findOpenUpload(renewal.Upload)
		if refusal != nil {
			return refusal
		}
		m.renewUpload(upload)
		return &protocol.Outcome{}
	}
	upload, part, refusal := m.findPart(renewal.Upload, renewal.PartId)
	if refusal != nil {
		return refusal
	}
	m.renewPart(upload, part)
	return &protocol.Outcome{}
}

// putUploadChunk commits a transaction into an unfinished part, in place of any chunk with the same index.
func (m *Machine) putUploadChunk(prepare *protocol.Prepare) *protocol.Outcome {
	owner := prepare.Write.Owner
	reference := &protocol.UploadReference{Bucket: owner.Bucket, Key: owner.Key, UploadId: owner.UploadId}
	if m.isCompletionRecord(owner) {
		return m.putCompletionRecord(reference, prepare)
	}
	upload, part, refusal := m.findPart(reference, owner.PartId)
	if refusal != nil {
		return refusal
	}
	if part.IsFinished {
		return newLeaseExpired(owner.UploadId, owner.PartId)
	}
	chunk := schema.NewChunkRow(prepare)
	previous, hasPrevious := m.getChunk(owner)
	size := part.Description.Size + uint64(chunk.Size) - uint64(previous.Size)
	if size > protocol.MaxPartBytes {
		return newRefusal(protocol.Code_OBJECT_TOO_LARGE, "part has %d bytes, expected at most %d",
			size, protocol.MaxPartBytes)
	}
	if hasPrevious {
		m.releaseChunk(&previous, schema.QueueImmediate)
	} else {
		part.ChunkCount++
	}
	m.setChunk(owner, &chunk)
	part.Description.Size, part.ChunkIndexEnd = size, max(part.ChunkIndexEnd, owner.ChunkIndex+1)
	m.renewPart(upload, part)
	return &protocol.Outcome{}
}

func (m *Machine) finishPart(finish *protocol.FinishPart) *protocol.Outcome {
	upload, part, refusal := m.findPart(finish.Upload, finish.PartId)
	if refusal != nil {
		return refusal
	}
	description := part.Description
	if description.Size != finish.Size || part.ChunkCount != part.ChunkIndexEnd {
		return newRefusal(protocol.Code_INVALID_PART, "part %d has %d bytes in %d of %d chunks, expected %d bytes",
			description.Number, description.Size, part.ChunkCount, part.ChunkIndexEnd, finish.Size)
	}
	if !part.IsFinished {
		sameNumberParts := schema.ScanParts(m.batch, finish.Upload.UploadId, description.Number, description.Number)
		for _, other := range slices.Collect(sameNumberParts) {
			if other.IsFinished {
				m.removePart(upload, other)
			}
		}
		part.IsFinished, description.Digests, description.ModifiedUnixMs = true, finish.Digests, m.unixMillis
		m.trackPart(upload, part, +1)
		m.renewPart(upload, part)
	}
	return newContentOutcome(description.Size, description.ModifiedUnixMs, description.Digests)
}

func (m *Machine) abortPart(abort *protocol.AbortPart) *protocol.Outcome {
	upload, refusal := m.findOpenUpload(abort.Upload)
	if refusal != nil {
		return refusal
	}
	if part := schema.GetPart(m.batch, abort.Upload.UploadId, abort.PartId); part != nil && !part.IsFinished {
		m.removePart(upload, part)
		m.writeUpload(upload)
	}
	return &protocol.Outcome{}
}

func (m *Machine) checkPartExpiry(uploadID, partID uint64) {
	part := schema.GetPart(m.batch, uploadID, partID)
	if part == nil || part.IsFinished {
		return
	}
	if m.logTime < part.ExpiryLogTime {
		m.scheduleExpiryCheck(part.ExpiryLogTime, uploadID, partID)
		return
	}
	// If the upload is gone, the sweep of its rows removes the part.
	if upload := schema.GetUpload(m.batch, uploadID); upload != nil && !m.postponeExpiryCheck(upload, partID) {
		m.removePart(upload, part)
		m.writeUpload(upload)
	}
}

func validatePartBeginning(begin *protocol.BeginPart) error {
	return validateRange("part number", begin.Number, 1, protocol.MaxPartCount)
}

func validatePartFinish(finish *protocol.FinishPart) error {
	return validateDigests(finish.Digests)
}

package metadata

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// getUpload returns nil if the upload has no row.
func (r *reader) getUpload(uploadID uint64) *metadatapb.Upload {
	if upload := new(metadatapb.Upload); r.getRecord(makeUploadKey(uploadID), upload) {
		return upload
	}
	return nil
}

// getCompletedUpload returns an upload to which an object row refers. It returns nil only with an error in r.
func (r *reader) getCompletedUpload(uploadID uint64) *metadatapb.Upload {
	upload := r.getUpload(uploadID)
	if upload == nil {
		r.recordError(fmt.Errorf("upload %d has an object but no row", uploadID))
	}
	return upload
}

// findUpload returns the upload, in any phase, that reference names in the current bucket of that name, or a refusal.
func (r *reader) findUpload(reference *protocol.UploadReference) (*metadatapb.Upload, *protocol.Outcome) {
	b := r.getBucket(reference.GetBucket())
	if b == nil {
		return nil, newBucketNotFound(reference.GetBucket())
	}
	upload := r.getUpload(reference.UploadId)
	if upload == nil || upload.BucketId != b.Id || upload.Description.Key != reference.Key {
		return nil, newUploadNotFound(reference.UploadId)
	}
	return upload, nil
}

// isUploadOpen is false from the moment of expiry, whenever an Expire command removes the rows.
func (m *machine) isUploadOpen(upload *metadatapb.Upload) bool {
	return upload.Phase == metadatapb.UploadPhase_OPEN && m.logTime < upload.ExpiryLogTime
}

func (m *machine) findOpenUpload(reference *protocol.UploadReference) (*metadatapb.Upload, *protocol.Outcome) {
	upload, refusal := m.batch.findUpload(reference)
	if refusal == nil && !m.isUploadOpen(upload) {
		return nil, newUploadNotFound(reference.UploadId)
	}
	return upload, refusal
}

func (m *machine) writeUpload(upload *metadatapb.Upload) {
	m.batch.setRecord(makeUploadKey(upload.Description.UploadId), upload)
}

// renewUpload writes an open upload with a new expiry.
func (m *machine) renewUpload(upload *metadatapb.Upload) {
	idleTimeout := protocol.LeaseDuration
	if upload.Description.IsMultipart {
		idleTimeout = protocol.MultipartIdleTimeout
	}
	upload.ExpiryLogTime = m.logTime + idleTimeout.Milliseconds()
	m.writeUpload(upload)
}

func (m *machine) createUpload(description *protocol.Upload) *protocol.Outcome {
	b := m.buckets[description.Bucket]
	if b == nil {
		return newBucketNotFound(description.Bucket)
	}
	id := m.allocateID()
	description.UploadId, description.CreatedUnixMs = id, m.unixMillis
	upload := &metadatapb.Upload{Description: description, BucketId: b.Id}
	m.renewUpload(upload)
	m.scheduleExpiryCheck(upload.ExpiryLogTime, id, 0)
	if description.IsMultipart {
		m.batch.set(makeUploadListingKey(b.Id, description.Key, id), nil)
	}
	return &protocol.Outcome{UploadId: id}
}

func (m *machine) abortUpload(abort *protocol.AbortUpload) *protocol.Outcome {
	upload, refusal := m.findOpenUpload(abort.Upload)
	if refusal != nil {
		return refusal
	}
	m.removeUpload(upload)
	return &protocol.Outcome{}
}

func (m *machine) unlistUpload(upload *metadatapb.Upload) {
	if description := upload.Description; description.IsMultipart {
		m.batch.delete(makeUploadListingKey(upload.BucketId, description.Key, description.UploadId))
	}
}

// removeUpload removes an upload to which no object row refers, with its parts and chunks.
func (m *machine) removeUpload(upload *metadatapb.Upload) {
	id := upload.Description.UploadId
	m.batch.delete(makeUploadKey(id))
	if upload.Phase == metadatapb.UploadPhase_OPEN {
		m.unlistUpload(upload)
		m.sweepRows(&metadatapb.Sweep{Prefix: newKey(tableChunk).addUint64(id)})
	}
	m.sweepRows(&metadatapb.Sweep{Prefix: newKey(tablePart).addUint64(id)})
}

// releaseCompletedUpload frees the chunks of an upload whose object was overwritten or deleted.
func (m *machine) releaseCompletedUpload(uploadID uint64) {
	upload := m.batch.getCompletedUpload(uploadID)
	if upload == nil {
		return
	}
	upload.Phase = metadatapb.UploadPhase_REPLACED
	m.writeUpload(upload)
	m.scheduleExpiryCheck(max(upload.ExpiryLogTime, m.logTime), uploadID, 0)
	m.sweepRows(&metadatapb.Sweep{Prefix: newKey(tableChunk).addUint64(uploadID), WasVisible: true})
}

func (m *machine) checkUploadExpiry(uploadID uint64) {
	switch upload := m.batch.getUpload(uploadID); {
	case upload == nil || upload.Phase == metadatapb.UploadPhase_COMPLETED:
	case m.logTime < upload.ExpiryLogTime:
		m.scheduleExpiryCheck(upload.ExpiryLogTime, uploadID, 0)
	default:
		m.removeUpload(upload)
	}
}

package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// FindUpload returns the upload, in any phase, that reference names in the current bucket of that name, or a refusal.
func FindUpload(r schema.Reader, reference *protocol.UploadReference) (*metadatapb.Upload, *protocol.Outcome) {
	b := schema.GetBucket(r, reference.GetBucket())
	if b == nil {
		return nil, NewBucketNotFound(reference.GetBucket())
	}
	upload := schema.GetUpload(r, reference.UploadId)
	if upload == nil || upload.BucketId != b.Id || upload.Description.Key != reference.Key {
		return nil, NewUploadNotFound(reference.UploadId)
	}
	return upload, nil
}

// isUploadOpen is false from the moment of expiry, whenever an Expire command removes the rows.
func (m *Machine) isUploadOpen(upload *metadatapb.Upload) bool {
	return upload.Phase == metadatapb.UploadPhase_OPEN && m.logTime < upload.ExpiryLogTime
}

func (m *Machine) findOpenUpload(reference *protocol.UploadReference) (*metadatapb.Upload, *protocol.Outcome) {
	upload, refusal := FindUpload(m.batch, reference)
	if refusal == nil && !m.isUploadOpen(upload) {
		return nil, NewUploadNotFound(reference.UploadId)
	}
	return upload, refusal
}

func (m *Machine) writeUpload(upload *metadatapb.Upload) {
	m.trackUpload(upload, false)
	m.batch.setRecord(schema.MakeUploadKey(upload.Description.UploadId), upload)
}

// renewUpload writes an open upload with a new expiry.
func (m *Machine) renewUpload(upload *metadatapb.Upload) {
	idleTimeout := protocol.LeaseDuration
	if upload.Description.IsMultipart {
		idleTimeout = protocol.MultipartIdleTimeout
	}
	upload.ExpiryLogTime = m.logTime + idleTimeout.Milliseconds()
	m.writeUpload(upload)
}

func (m *Machine) createUpload(creation *protocol.CreateUpload) *protocol.Outcome {
	description := creation.Upload
	b := m.buckets.byName[description.Bucket]
	if b == nil {
		return NewBucketNotFound(description.Bucket)
	}
	if refusal := m.checkRequestedLock(description.Bucket, description.Lock); refusal != nil {
		return refusal
	}
	id := schema.MakeUploadID(m.cells.Cell, m.allocateID())
	description.UploadId, description.CreatedUnixMs = id, m.unixMillis
	upload := &metadatapb.Upload{Description: description, BucketId: b.Id}
	m.renewUpload(upload)
	m.scheduleExpiryCheck(upload.ExpiryLogTime, id, 0)
	if description.IsMultipart {
		m.batch.Set(schema.MakeUploadListingKey(b.Id, description.Key, id), nil)
	}
	return &protocol.Outcome{UploadId: id}
}

func (m *Machine) abortUpload(abort *protocol.AbortUpload) *protocol.Outcome {
	upload, refusal := m.findOpenUpload(abort.Upload)
	if refusal != nil {
		return refusal
	}
	m.removeUpload(upload)
	return &protocol.Outcome{}
}

func (m *Machine) unlistUpload(upload *metadatapb.Upload) {
	if description := upload.Description; description.IsMultipart {
		m.batch.Delete(schema.MakeUploadListingKey(upload.BucketId, description.Key, description.UploadId))
	}
}

// removeUpload removes an upload to which no object row refers, with its parts and chunks.
func (m *Machine) removeUpload(upload *metadatapb.Upload) {
	id := upload.Description.UploadId
	m.trackUpload(upload, true)
	m.batch.Delete(schema.MakeUploadKey(id))
	if upload.Phase == metadatapb.UploadPhase_OPEN {
		m.unlistUpload(upload)
		m.sweepRows(&metadatapb.Sweep{Prefix: schema.NewKey(schema.TableChunk).AddUint64(id)})
	}
	m.sweepRows(&metadatapb.Sweep{Prefix: schema.NewKey(schema.TablePart).AddUint64(id)})
}

// releaseCompletedUpload frees the chunks of an upload whose object was overwritten or deleted.
func (m *Machine) releaseCompletedUpload(uploadID uint64) {
	upload := schema.GetCompletedUpload(m.batch, uploadID)
	if upload == nil {
		return
	}
	upload.Phase = metadatapb.UploadPhase_REPLACED
	m.writeUpload(upload)
	m.scheduleExpiryCheck(max(upload.ExpiryLogTime, m.logTime), uploadID, 0)
	m.sweepRows(&metadatapb.Sweep{Prefix: schema.NewKey(schema.TableChunk).AddUint64(uploadID), WasVisible: true})
}

func (m *Machine) checkUploadExpiry(uploadID uint64) {
	switch upload := schema.GetUpload(m.batch, uploadID); {
	case upload == nil || upload.Phase == metadatapb.UploadPhase_COMPLETED:
	case m.logTime < upload.ExpiryLogTime:
		m.scheduleExpiryCheck(upload.ExpiryLogTime, uploadID, 0)
	case !m.postponeExpiryCheck(upload, 0):
		m.removeUpload(upload)
	}
}

// postponeExpiryCheck schedules the check again, and returns true, if the slot of upload is not writable.
func (m *Machine) postponeExpiryCheck(upload *metadatapb.Upload, partID uint64) bool {
	const delay = 10 * protocol.LeaseDuration
	if m.checkWritable(getUploadName(upload)) == nil {
		return false
	}
	m.scheduleExpiryCheck(m.logTime+delay.Milliseconds(), upload.Description.UploadId, partID)
	return true
}

func getUploadName(upload *metadatapb.Upload) ObjectName {
	return ObjectName{upload.Description.Bucket, upload.Description.Key}
}

func validateUploadCreation(creation *protocol.CreateUpload) error {
	upload := creation.Upload
	return cmp.Or(protocol.ValidateKey(upload.GetKey()), protocol.ValidateHeaders(upload.GetHeaders()),
		validateChecksumAlgorithm(upload.GetChecksumAlgorithm()), upload.GetLock().Validate())
}

package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// An upload is imported as an open one with unfinished parts. Whatever a copy has left over therefore expires in the
// usual way once its slot is owned.

// findCopiedUpload returns nil unless the upload of item exists and belongs to its key.
func (m *Machine) findCopiedUpload(item *protocol.MoveItem) *metadatapb.Upload {
	upload := schema.GetUpload(m.batch, item.UploadId)
	if upload == nil || getUploadName(upload) != (ObjectName{item.Bucket, item.Key}) {
		return nil
	}
	return upload
}

func getCompletedVersionID(upload *metadatapb.Upload) string {
	return cmp.Or(upload.Completion.GetVersionId(), protocol.NullVersionID)
}

func (m *Machine) importUpload(item *protocol.MoveItem, put *protocol.PutUpload) *protocol.Outcome {
	upload, b := &metadatapb.Upload{}, m.buckets.byName[item.Bucket]
	if upload.UnmarshalVT(put.Upload.GetRow()) != nil || item.UploadId == 0 ||
		upload.Description.GetUploadId() != item.UploadId || getUploadName(upload) != (ObjectName{item.Bucket, item.Key}) {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "imported row of upload %d is invalid", item.UploadId)
	}
	if b == nil {
		return NewBucketNotFound(item.Bucket)
	}
	if put.IsStaged {
		upload = &metadatapb.Upload{Description: upload.Description}
	}
	existing := schema.GetUpload(m.batch, item.UploadId)
	isCompletion := existing.GetPhase() == metadatapb.UploadPhase_OPEN && upload.Phase == metadatapb.UploadPhase_COMPLETED
	switch {
	case existing != nil && (existing.BucketId != b.Id || !existing.Description.EqualVT(upload.Description)):
		return newConflict("this cell has another upload %d", item.UploadId)
	case isCompletion && !m.hasExactParts(upload, put.Upload.RecordIndexes):
		return newConflict("upload %d lacks parts or completion records, or has surplus ones", item.UploadId)
	case !isCompletion && existing != nil &&
		!bytes.Equal(schema.EncodePortableUpload(existing), schema.EncodePortableUpload(upload)):
		return newConflict("upload %d has phase %v in this cell", item.UploadId, existing.Phase)
	}
	upload.BucketId, upload.AttemptCount = b.Id, existing.GetAttemptCount()
	upload.ExpiryLogTime = max(m.logTime+put.Upload.RemainingMillis, 0)
	m.writeCopiedUpload(upload, existing == nil)
	return nil
}

// writeCopiedUpload also writes or deletes the listing row.
func (m *Machine) writeCopiedUpload(upload *metadatapb.Upload, needsExpiryCheck bool) {
	description := upload.Description
	if m.writeUpload(upload); upload.Phase != metadatapb.UploadPhase_OPEN {
		m.unlistUpload(upload)
	} else if description.IsMultipart {
		m.batch.Set(schema.MakeUploadListingKey(upload.BucketId, description.Key, description.UploadId), nil)
	}
	if needsExpiryCheck {
		m.scheduleExpiryCheck(max(upload.ExpiryLogTime, m.logTime), description.UploadId, 0)
	}
}

// hasExactParts reports whether the copy has all parts and records of a completed upload, and no others.
func (m *Machine) hasExactParts(upload *metadatapb.Upload, recordIndexes []uint32) bool {
	id := upload.Description.UploadId
	var partIDs, sizes []uint64
	for part := range schema.ScanParts(m.batch, id, 1, protocol.MaxPartCount) {
		if !part.IsFinished {
			return false
		}
		partIDs, sizes = append(partIDs, part.Description.PartId), append(sizes, part.Description.Size)
	}
	return len(partIDs) > 0 && slices.Equal(partIDs, upload.PartIds) && slices.Equal(sizes, upload.PartSizes) &&
		slices.Equal(schema.ListRecordIndexes(m.batch, id), recordIndexes)
}

// findOrCreatePart returns nil if partID is invalid, or upload has no room for it. The caller writes both rows.
func (m *Machine) findOrCreatePart(upload *metadatapb.Upload, partID uint64) *metadatapb.Part {
	uploadID, number := upload.Description.UploadId, schema.GetPartNumber(partID)
	part := schema.GetPart(m.batch, uploadID, partID)
	if part == nil && number >= 1 && number <= protocol.MaxPartCount && upload.AttemptCount < maxAttemptsPerUpload {
		upload.AttemptCount++
		part = &metadatapb.Part{Description: &protocol.Part{Number: number, PartId: partID}}
	}
	return part
}

func (m *Machine) writeCopiedPart(upload *metadatapb.Upload, part *metadatapb.Part) {
	m.state.LastId = max(m.state.LastId, part.Description.PartId-schema.MakePartID(part.Description.Number, 0))
	m.batch.setRecord(schema.MakePartKey(upload.Description.UploadId, part.Description.PartId), part)
	m.writeUpload(upload)
}

func (m *Machine) importUploadChunk(owner *protocol.Owner, chunk *schema.ChunkRow) *protocol.Outcome {
	upload := m.findCopiedUpload(&protocol.MoveItem{Bucket: owner.Bucket, Key: owner.Key, UploadId: owner.UploadId})
	if _, hasChunk := m.getChunk(owner); hasChunk || upload == nil || upload.Phase != metadatapb.UploadPhase_OPEN {
		return newConflict("upload %d is not open in this cell, or already has the chunk", owner.UploadId)
	}
	if owner.IsCompletionRecord() {
		if len(schema.ListRecordIndexes(m.batch, owner.UploadId)) >= maxCompletionRecords {
			return newConflict("upload %d has %d completion records", owner.UploadId, maxCompletionRecords)
		}
		m.setChunk(owner, chunk)
		return nil
	}
	part := m.findOrCreatePart(upload, owner.PartId)
	if part == nil || part.IsFinished || owner.ChunkIndex >= maxChunksPerPart {
		return newConflict("part %d of upload %d takes no chunk %d", owner.PartId, owner.UploadId, owner.ChunkIndex)
	}
	if part.ChunkCount == 0 {
		m.scheduleExpiryCheck(m.logTime+protocol.LeaseDuration.Milliseconds(), owner.UploadId, owner.PartId)
	}
	part.ChunkCount, part.ChunkIndexEnd = part.ChunkCount+1, max(part.ChunkIndexEnd, owner.ChunkIndex+1)
	part.Description.Size += uint64(chunk.Size)
	m.setChunk(owner, chunk)
	m.writeCopiedPart(upload, part)
	return nil
}

// importPart finishes a part that has exactly the source's chunks. A replaced upload has none.
func (m *Machine) importPart(item *protocol.MoveItem, moved *protocol.MovedPart) *protocol.Outcome {
	upload, partID := m.findCopiedUpload(item), moved.Description.GetPartId()
	if upload == nil {
		return NewUploadNotFound(item.UploadId)
	}
	part := m.findOrCreatePart(upload, partID)
	if part.GetIsFinished() {
		return nil
	}
	if part == nil || upload.Phase == metadatapb.UploadPhase_COMPLETED ||
		moved.Description.Number != part.Description.Number {
		return newConflict("upload %d takes no part %d", item.UploadId, partID)
	}
	for other := range schema.ScanParts(m.batch, item.UploadId, part.Description.Number, part.Description.Number) {
		if other.IsFinished {
			return newConflict("upload %d has another part %d", item.UploadId, part.Description.Number)
		}
	}
	if upload.Phase == metadatapb.UploadPhase_OPEN && (part.Description.Size != moved.Description.Size ||
		part.ChunkCount != moved.ChunkCount || part.ChunkCount != part.ChunkIndexEnd ||
		schema.SumChunks(m.batch, item.UploadId, partID) != moved.ChunkDigest) {
		return newConflict("part %d of upload %d has other chunks than in the source", part.Description.Number, item.UploadId)
	}
	part.IsFinished, part.Description = true, moved.Description
	m.trackPart(upload, part, +1)
	m.writeCopiedPart(upload, part)
	return nil
}

// reopenCopiedUpload keeps an upload that is about to lose rows from counting as completed.
func (m *Machine) reopenCopiedUpload(upload *metadatapb.Upload) *protocol.Outcome {
	if upload.Phase != metadatapb.UploadPhase_COMPLETED {
		return nil
	}
	versions := m.getVersions(getUploadName(upload))
	if id := upload.Description.UploadId; versions.FindVersion(getCompletedVersionID(upload)).UploadID == id {
		return newConflict("a version of key %q refers to upload %d", versions.Key, id)
	}
	upload.Phase, upload.PartIds, upload.PartSizes, upload.Completion = metadatapb.UploadPhase_OPEN, nil, nil, nil
	m.writeCopiedUpload(upload, true)
	return nil
}

// removeCopiedPart frees the chunks of a part, or the completion records if partID is 0.
func (m *Machine) removeCopiedPart(item *protocol.MoveItem, partID uint64) *protocol.Outcome {
	upload := m.findCopiedUpload(item)
	if upload == nil {
		return nil
	}
	if refusal := m.reopenCopiedUpload(upload); refusal != nil {
		return refusal
	}
	var rows []ChangedRow
	for key, value := range schema.ScanPrefix(m.batch, schema.MakeChunkPrefix(item.UploadId, partID)) {
		rows = append(rows, ChangedRow{bytes.Clone(key), bytes.Clone(value)})
	}
	for _, row := range rows {
		m.sweepRow(row.Key, row.Value, true)
	}
	if part := schema.GetPart(m.batch, item.UploadId, partID); part != nil {
		part.ChunkCount = 0 // Nothing is left to sweep.
		m.removePart(upload, part)
		m.writeUpload(upload)
	}
	return nil
}

func (m *Machine) removeCopiedUpload(item *protocol.MoveItem) *protocol.Outcome {
	upload := m.findCopiedUpload(item)
	if upload == nil {
		return nil
	}
	parts := schema.NewKey(schema.TablePart).AddUint64(item.UploadId)
	if key, _ := schema.FindFirstRow(m.batch, parts, schema.MakePrefixEnd(parts)); key != nil ||
		len(schema.ListRecordIndexes(m.batch, item.UploadId)) > 0 {
		return newConflict("upload %d still has parts or completion records", item.UploadId)
	}
	m.trackUpload(upload, true)
	m.unlistUpload(upload)
	m.batch.Delete(schema.MakeUploadKey(item.UploadId))
	return nil
}

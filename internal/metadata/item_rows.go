package metadata

import (
	"bytes"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxItemPageBytes is about 8,000 photos. A page ends with the row that reaches it.
const maxItemPageBytes = 2 << 20

// itemRowReader builds one page of the rows that a move copies.
type itemRowReader struct {
	*reader
	page       protocol.ItemRowsPage
	pageBytes  int
	nowLogTime int64
}

// ReadItems returns the rows of the first items of request, in any phase of their slots. nowLogTime may be too low.
func (s *Store) ReadItems(request *protocol.ReadItemsRequest, nowLogTime int64) (*protocol.ItemRowsPage, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.ItemRowsPage, error) {
		rowReader, cursor := &itemRowReader{reader: r, nowLogTime: nowLogTime}, request.Cursor
		schema.GetState(r) // The scans clone the iterator.
		for _, item := range request.Items {
			if err := protocol.ValidateBucketName(item.Bucket); err != nil {
				return nil, err
			}
			rows := &protocol.ItemRows{}
			if rowReader.page.Rows = append(rowReader.page.Rows, rows); item.UploadId == 0 {
				rowReader.readVersions(rows, item, cursor)
			} else {
				rowReader.readUpload(rows, item.UploadId, cursor)
			}
			if cursor = nil; rowReader.pageBytes >= maxItemPageBytes {
				break
			}
		}
		return &rowReader.page, nil
	})
}

// endsAt reports whether the page is full, and then makes key the cursor of the next one.
func (r *itemRowReader) endsAt(key []byte) bool {
	if r.pageBytes >= maxItemPageBytes {
		r.page.NextCursor = bytes.Clone(key)
	}
	return r.page.NextCursor != nil
}

func newMovedChunk(chunk *schema.ChunkRow) *protocol.MovedChunk {
	return &protocol.MovedChunk{Chunk: chunk.ToMessage(), WriteTransactionId: chunk.WriteID}
}

func (r *itemRowReader) readVersions(rows *protocol.ItemRows, item *protocol.MoveItem, cursor []byte) {
	addVersion := func(key, value []byte) (isLast bool) {
		version := schema.DecodeObject(r, key, value)
		portable := version.ToPortable()
		moved := &protocol.MovedVersion{
			Identity: version.GetIdentity(), Row: portable.AppendTo(nil), UploadId: version.UploadID,
		}
		if version.Kind == schema.ObjectSingleChunk {
			moved.Chunk = newMovedChunk(&version.Chunk)
		}
		rows.Versions, r.pageBytes = append(rows.Versions, moved), r.pageBytes+moved.SizeVT()
		return moved.Identity.VersionId < item.FirstVersionId
	}
	if key := schema.MakeObjectKey(item.Bucket, item.Key); len(cursor) == 0 {
		if value := r.Get(key); value != nil && addVersion(key, value) {
			return
		}
	}
	for key, value := range r.scanWithReads(schema.MakeKeyVersionsPrefix(item.Bucket, item.Key), cursor) {
		if r.endsAt(key) || addVersion(key, value) {
			return
		}
	}
}

// readUpload puts all parts into the first page. The chunks of those that are finished cannot change afterwards.
func (r *itemRowReader) readUpload(rows *protocol.ItemRows, uploadID uint64, cursor []byte) {
	upload := schema.GetUpload(r, uploadID)
	if upload == nil {
		return
	}
	if len(cursor) == 0 {
		rows.Upload = &protocol.MovedUpload{
			Row: schema.EncodePortableUpload(upload), RemainingMillis: upload.ExpiryLogTime - r.nowLogTime,
			RecordIndexes: schema.ListRecordIndexes(r, uploadID),
			IsOrphaned:    schema.GetBucket(r, upload.Description.Bucket).GetId() != upload.BucketId,
		}
		partRows := r.scanWithReads(schema.NewKey(schema.TablePart).AddUint64(uploadID), nil)
		for part := range schema.DecodeRecords[metadatapb.Part](r, partRows) {
			rows.Parts = append(rows.Parts, &protocol.MovedPart{
				Description: part.Description, IsFinished: part.IsFinished, ChunkCount: part.ChunkCount,
				ChunkDigest: schema.SumChunks(r, uploadID, part.Description.PartId),
			})
		}
		r.pageBytes += rows.SizeVT()
	}
	for key, value := range r.scanWithReads(schema.NewKey(schema.TableChunk).AddUint64(uploadID), cursor) {
		if r.endsAt(key) {
			return
		}
		chunk, _ := schema.DecodeChunk(r, key, value)
		moved := newMovedChunk(&chunk)
		moved.Chunk.Owner = schema.ParseOwnerKey(key)
		rows.Chunks, r.pageBytes = append(rows.Chunks, moved), r.pageBytes+moved.SizeVT()
	}
}

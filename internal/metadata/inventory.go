package metadata

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// inventoryPageBytes is about 7,000 photos. A page ends with the entry that reaches it.
const inventoryPageBytes = 1 << 20

// inventoryPage collects entries until it is truncated.
type inventoryPage struct {
	protocol.Inventory
	encodedBytes int
}

// addEntry reports whether there is room for another.
func (p *inventoryPage) addEntry(entry *protocol.InventoryEntry) bool {
	p.Entries = append(p.Entries, entry)
	p.encodedBytes += entry.SizeVT()
	p.IsTruncated = p.encodedBytes >= inventoryPageBytes
	return !p.IsTruncated
}

// ListInventory returns the next page of the listing that request describes, at one applied index.
func (s *Store) ListInventory(request *protocol.ListInventoryRequest) (*protocol.Inventory, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.Inventory, error) {
		page := new(inventoryPage)
		r.slots = r.readSlotFilter()
		page.UnreadableSlots = r.slots.encodeUnreadable()
		b := schema.GetBucket(r, request.Bucket)
		if b == nil {
			return &page.Inventory, nil
		}
		if request.StartAfter == nil || request.StartAfter.UploadId != 0 {
			r.listOpenParts(page, request, b.Id)
		}
		if !page.IsTruncated {
			r.listObjectEntries(page, request)
		}
		return &page.Inventory, nil
	})
}

// GetInventory returns the entries of as many of the first owners of request as fit in a page, at one applied index.
func (s *Store) GetInventory(request *protocol.GetInventoryRequest) (*protocol.Inventory, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.Inventory, error) {
		page := new(inventoryPage)
		slots := r.readSlotFilter()
		for index, owner := range request.Owners {
			// An owner without a key names a part by its IDs, and reveals nothing about a key.
			if err := slots.checkReadable(owner.Bucket, owner.Key); err != nil && owner.Key != "" {
				return nil, err
			}
			if index < len(request.UploadIds) {
				completion := schema.GetUpload(r, request.UploadIds[index]).GetCompletion()
				versionID := cmp.Or(completion.GetVersionId(), protocol.NullVersionID)
				owner = &protocol.Owner{Bucket: owner.Bucket, Key: owner.Key, VersionId: versionID}
			}
			if !page.addEntry(r.getInventoryEntry(owner, request.MaxEntryBytes)) {
				break
			}
		}
		return &page.Inventory, nil
	})
}

func (r *reader) getInventoryEntry(owner *protocol.Owner, maxEntryBytes uint32) *protocol.InventoryEntry {
	if owner.UploadId != 0 {
		return r.getPartEntry(owner)
	}
	object := findInventoryVersion(schema.ReadKeyVersions(r, owner.Bucket, owner.Key), owner.VersionId)
	if object.Kind == schema.ObjectAbsent || object.IsDeleteMarker || !schema.IsKeyComponent(owner.Bucket) {
		return &protocol.InventoryEntry{Owner: owner}
	}
	headers, err := object.DecodeHeaders()
	schema.CheckRow(r, schema.MakeOwnerKey(owner), err)
	entry := r.newObjectEntry(owner, &object, maxEntryBytes)
	entry.Object.Headers = headers
	return entry
}

// findInventoryVersion also accepts the numeric ID of a null version, which the owner of a replica may have.
func findInventoryVersion(versions *schema.KeyVersions, versionID string) schema.ObjectRow {
	if id, isNumeric := schema.ParseVersionID(versionID); isNumeric {
		return versions.GetVersion(id)
	}
	return versions.FindVersion(versionID)
}

func (r *reader) listOpenParts(page *inventoryPage, request *protocol.ListInventoryRequest, bucketID uint64) {
	after := request.StartAfter
	start := schema.MakeUploadListingKey(bucketID, after.GetKey(), after.GetUploadId())
	for key := range r.scanWithReads(schema.MakeUploadListingPrefix(bucketID, request.Prefix), start) {
		name, uploadID := schema.ParseUploadListingKey(key), schema.ParseLastUint64(key)
		if !r.slots.isReadable(request.Bucket, name) {
			continue
		}
		// Part 0 has only completion records. Its entry also bounds the uploads that one page reads.
		partIDs := []uint64{0}
		for part := range schema.ScanParts(r, uploadID, 1, protocol.MaxPartCount) {
			if part.IsFinished {
				partIDs = append(partIDs, part.Description.PartId)
			}
		}
		for _, partID := range partIDs {
			if uploadID == after.GetUploadId() && partID <= after.GetPartId() {
				continue
			}
			owner := &protocol.Owner{Bucket: request.Bucket, Key: name, UploadId: uploadID, PartId: partID}
			if !page.addEntry(r.getPartEntry(owner)) {
				return
			}
		}
	}
}

func (r *reader) listObjectEntries(page *inventoryPage, request *protocol.ListInventoryRequest) {
	prefix := schema.MakeVersionPrefix(request.Bucket, request.Prefix)
	bounds := keyRange{prefix, schema.MakePrefixEnd(prefix)}
	if after := request.StartAfter; after != nil && after.UploadId == 0 {
		// A version without an ID precedes its bucket's versioning, so it is the oldest, as the zero ID is.
		id, _ := schema.ParseVersionID(after.VersionId)
		if start := schema.MakeVersionKey(request.Bucket, after.Key, id).AddByte(0); bytes.Compare(start, prefix) > 0 {
			bounds.start = start
		}
	}
	for key, value := range r.scanVersions(bounds) {
		object, owner := schema.DecodeObject(r, key, value), schema.ParseOwnerKey(key)
		if r.slots.isReadable(owner.Bucket, owner.Key) &&
			!page.addEntry(r.newObjectEntry(owner, &object, request.MaxEntryBytes)) {
			return
		}
	}
}

// scanWithReads yields the rows with prefix from start on. It clones the iterator of r, which must be open, so the loop
// body may read through r.
func (r *reader) scanWithReads(prefix, start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		start, end := slices.MaxFunc([][]byte{prefix, start}, bytes.Compare), schema.MakePrefixEnd(prefix)
		if r.err != nil || bytes.Compare(start, end) >= 0 {
			return
		}
		var clone reader
		clone.iterator, clone.err = r.iterator.Clone(pebble.CloneOptions{})
		clone.ScanRange(start, end)(yield)
		r.RecordError(clone.close())
	}
}

func (r *reader) getPartEntry(owner *protocol.Owner) *protocol.InventoryEntry {
	entry := &protocol.InventoryEntry{Owner: owner, PartNumber: schema.GetPartNumber(owner.PartId)}
	for key, value := range schema.ScanPrefix(r, schema.MakeChunkPrefix(owner.UploadId, owner.PartId)) {
		chunk, _ := schema.DecodeChunk(r, key, value)
		entry.Chunks = append(entry.Chunks, chunk.ToOwnedMessage(key))
	}
	return entry
}

// newObjectEntry describes a version of the key of owner. A delete marker has an empty entry, which bounds the markers
// that one page reads.
func (r *reader) newObjectEntry(
	owner *protocol.Owner, object *schema.ObjectRow, maxEntryBytes uint32,
) *protocol.InventoryEntry {
	entry := &protocol.InventoryEntry{
		Owner: &protocol.Owner{Bucket: owner.Bucket, Key: owner.Key}, Object: object.ToMessage(),
	}
	if entry.Object.VersionId != "" {
		entry.Owner.VersionId = object.GetVersionID().String()
	}
	if object.IsDeleteMarker {
		entry.Object = nil
	}
	if object.Kind == schema.ObjectSingleChunk {
		entry.Chunks = []*protocol.Chunk{object.Chunk.ToMessage()}
	} else if object.Kind == schema.ObjectUploaded && object.Size > 0 {
		if upload := schema.GetCompletedUpload(r, object.UploadID); upload != nil {
			whole := &protocol.LookupResponse{RangeLength: object.Size}
			r.addUploadChunks(whole, upload, cmp.Or(int(maxEntryBytes), math.MaxInt))
			entry.Chunks = whole.Chunks
		}
	}
	if object.Kind == schema.ObjectUploaded {
		if key, value := schema.FindCompletionRecord(r, object.UploadID); key != nil {
			chunk, _ := schema.DecodeChunk(r, key, value)
			entry.CompletionRecord = chunk.ToOwnedMessage(key)
		}
	}
	return entry
}

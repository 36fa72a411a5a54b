package fsck

import (
	"cmp"
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// maxEntryBytes is about 1,000 chunks. An object can have more chunks than one message holds.
const maxEntryBytes = 64 << 10

// listEntries calls visit with each page of the inventory of prefix.
func (i *inspector) listEntries(
	ctx context.Context, prefix Prefix, visit func(entries []*protocol.InventoryEntry, readableSlots slot.Set),
) error {
	request := &protocol.ListInventoryRequest{
		Bucket: prefix.Bucket, Prefix: prefix.KeyPrefix, MaxEntryBytes: maxEntryBytes,
		SupportedVersion: protocol.SupportedClusterVersion,
	}
	for {
		page, err := callCoordinator(ctx, i.admin, protocol.MethodListInventory, request)
		if err != nil {
			return err
		}
		readableSlots, err := protocol.DecodeReadableSlots(page.UnreadableSlots)
		if err = cmp.Or(err, i.completeEntries(ctx, page.Entries)); err != nil {
			return err
		}
		visit(slices.Clone(page.Entries), readableSlots)
		if !page.IsTruncated {
			return nil
		}
		request.StartAfter = page.Entries[len(page.Entries)-1].Owner
	}
}

// makeSelector returns the owner with which getEntries reads entry again, even if its version has become noncurrent.
func makeSelector(entry *protocol.InventoryEntry) *protocol.Owner {
	if entry.Object == nil {
		return entry.Owner
	}
	versionID := cmp.Or(entry.Object.VersionId, protocol.NullVersionID)
	return &protocol.Owner{Bucket: entry.Owner.Bucket, Key: entry.Owner.Key, VersionId: versionID}
}

// getEntries returns one entry per owner.
func (i *inspector) getEntries(ctx context.Context, owners []*protocol.Owner) ([]*protocol.InventoryEntry, error) {
	var entries []*protocol.InventoryEntry
	for len(entries) < len(owners) {
		batch := owners[len(entries):min(len(owners), len(entries)+protocol.MaxListEntries)]
		request := &protocol.GetInventoryRequest{
			Owners: batch, MaxEntryBytes: maxEntryBytes, SupportedVersion: protocol.SupportedClusterVersion,
		}
		page, err := callCoordinator(ctx, i.admin, protocol.MethodGetInventory, request)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			if entry.Owner.VersionId == protocol.NullVersionID {
				entry.Owner.VersionId = "" // The first release echoes the selector, which no damage report may have.
			}
		}
		entries = append(entries, page.Entries...)
	}
	return entries, i.completeEntries(ctx, entries)
}

// completeEntries gives entries all of their chunks. It replaces one whose object is overwritten or deleted meanwhile.
func (i *inspector) completeEntries(ctx context.Context, entries []*protocol.InventoryEntry) error {
	for index, entry := range entries {
		isComplete, err := i.addOmittedChunks(ctx, entry)
		if err != nil {
			return err
		}
		if !isComplete {
			current, err := i.getEntries(ctx, []*protocol.Owner{makeSelector(entry)})
			if err != nil {
				return err
			}
			entries[index] = current[0]
		}
	}
	return nil
}

// addOmittedChunks looks up the chunks beyond maxEntryBytes. It returns false if the version of entry is gone.
func (i *inspector) addOmittedChunks(ctx context.Context, entry *protocol.InventoryEntry) (isComplete bool, err error) {
	for offset := sumChunkBytes(entry.Chunks); offset < entry.Object.GetSize(); {
		response, err := callCoordinator(ctx, i.admin, protocol.MethodLookup, &protocol.LookupRequest{
			Bucket: entry.Owner.Bucket, Key: entry.Owner.Key, Offset: int64(offset), MaxResponseBytes: maxEntryBytes,
			VersionId: entry.Object.VersionId, SupportedVersion: protocol.SupportedClusterVersion,
		})
		switch protocol.GetCode(err) {
		case protocol.Code_KEY_NOT_FOUND, protocol.Code_BUCKET_NOT_FOUND, protocol.Code_VERSION_NOT_FOUND,
			protocol.Code_VERSION_IS_DELETE_MARKER:
			return false, nil
		}
		if err != nil || response.Object.Version != entry.Object.Version {
			return false, err
		}
		entry.Chunks = append(entry.Chunks, response.Chunks...)
		offset += sumChunkBytes(response.Chunks)
	}
	return true, nil
}

func sumChunkBytes(chunks []*protocol.Chunk) (totalBytes uint64) {
	for _, chunk := range chunks {
		totalBytes += uint64(chunk.Size)
	}
	return totalBytes
}

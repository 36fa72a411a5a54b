package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/protocol"
)

// inventoryItem is what both an inventory and a client's listings tell about an object or a part.
type inventoryItem struct {
	key                    string
	uploadID, partID, size uint64
}

func (f *fixture) mustQuery(query *protocol.Query) *protocol.QueryResult {
	result, err := f.Query(query)
	if protocol.GetCode(err) != protocol.Code_BUCKET_NOT_FOUND {
		require.NoError(f.t, err)
	}
	return result
}

func (f *fixture) listItemsAsClient(prefix string) (items []inventoryItem) {
	keys := &protocol.ListObjects{Bucket: testBucket, Prefix: prefix}
	listing := &protocol.Query_ListUploads{ListUploads: &protocol.ListUploads{Range: keys}}
	for _, upload := range f.mustQuery(&protocol.Query{Operation: listing}).GetUploads() {
		parts := &protocol.ListParts{
			Upload: &protocol.UploadReference{Bucket: testBucket, Key: upload.Key, UploadId: upload.UploadId},
		}
		for _, part := range f.mustQuery(
			&protocol.Query{Operation: &protocol.Query_ListParts{ListParts: parts}}).Parts {
			if part.Size > 0 {
				items = append(items, inventoryItem{upload.Key, upload.UploadId, part.PartId, part.Size})
			}
		}
	}
	for _, object := range f.listVersionPage(&protocol.ListVersions{Range: keys}).Objects {
		if !object.IsDeleteMarker {
			items = append(items, inventoryItem{key: object.Key, size: object.Size})
		}
	}
	return items
}

func TestInventoryMatchesListingsAndResumesAfterAnyEntry(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t)
		actions := h.listActions()
		delete(actions, "")
		t.Repeat(actions)
		request := &protocol.ListInventoryRequest{
			Bucket: testBucket, Prefix: rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "prefix"),
		}
		whole, err := h.ListInventory(request)
		require.NoError(t, err)

		var actual []inventoryItem
		for index, entry := range whole.Entries {
			item := inventoryItem{key: entry.Owner.Key, uploadID: entry.Owner.UploadId, partID: entry.Owner.PartId}
			for _, chunk := range entry.Chunks {
				item.size += uint64(chunk.Size)
			}
			if entry.Object != nil || item.size > 0 {
				actual = append(actual, item)
			}
			request.StartAfter = entry.Owner
			rest, err := h.ListInventory(request)
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(whole.Entries[index+1:], rest.Entries,
				(*protocol.InventoryEntry).EqualVT), "after %v", entry.Owner)
		}
		require.Equal(t, h.listItemsAsClient(request.Prefix), actual)
	})
}

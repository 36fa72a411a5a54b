package fsck

import (
	"context"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// FindUploadVersions returns, for each of owners, the version whose content is its upload, or nil. It asks the cell
// that owns each key.
func (r *ReplicaReader) FindUploadVersions(ctx context.Context, owners []*protocol.Owner) ([]*protocol.Object, error) {
	var versions []*protocol.Object
	for len(versions) < len(owners) {
		batch := r.selectBatch(owners[len(versions):])
		// The smallest limit still returns the first chunk.
		request := &protocol.GetInventoryRequest{MaxEntryBytes: 1, SupportedVersion: protocol.SupportedClusterVersion}
		for _, owner := range batch {
			request.Owners = append(request.Owners, &protocol.Owner{Bucket: owner.Bucket, Key: owner.Key})
			request.UploadIds = append(request.UploadIds, owner.UploadId)
		}
		var page *protocol.Inventory
		err := r.Cells.CallOwner(ctx, r.admin, func(admin *operator.Client) (err error) {
			page, err = callCoordinator(ctx, admin, protocol.MethodGetInventory, request)
			return err
		})
		if err != nil {
			return nil, err
		}
		for index, entry := range page.Entries {
			if len(entry.Chunks) == 0 || entry.Chunks[0].Owner.GetUploadId() != request.UploadIds[index] {
				entry.Object = nil
			}
			versions = append(versions, entry.Object)
		}
	}
	return versions, nil
}

// selectBatch returns the first of owners, as far as one cell can answer them in one call.
func (r *ReplicaReader) selectBatch(owners []*protocol.Owner) []*protocol.Owner {
	owners = owners[:min(len(owners), protocol.MaxListEntries)]
	for index, owner := range owners {
		if len(r.Cells) > 1 && (owner.Bucket != owners[0].Bucket || owner.Key != owners[0].Key) {
			return owners[:index]
		}
	}
	return owners
}

// ListChunks returns the chunks that the metadata has for a version or for a part. An owner with neither a version ID
// nor an upload ID selects the current version. The chunks of another cell have no replicas, because r cannot read
// them.
func (r *ReplicaReader) ListChunks(ctx context.Context, owner *protocol.Owner) (chunks []*protocol.Chunk, err error) {
	err = r.Cells.CallOwner(ctx, r.admin, func(admin *operator.Client) error {
		i := &inspector{volumeSet: volumeSet{admin: admin}}
		entries, err := i.getEntries(ctx, []*protocol.Owner{owner})
		if err != nil {
			return err
		}
		if chunks = entries[0].Chunks; admin != r.admin {
			for _, chunk := range chunks {
				chunk.Replicas = nil
			}
		}
		return nil
	})
	return chunks, err
}

// InspectOrFailFast is InspectInOwner for a single key. Like a get, it waits only protocol.UnavailableTimeout for a
// cell that is down, instead of callTimeout.
func InspectOrFailFast(
	ctx context.Context, cells operator.CellList, bucket, key, versionID string,
) (*ObjectReport, error) {
	var owner *operator.Client
	err := cells.CallOwner(ctx, cells[0].Client, func(admin *operator.Client) error {
		owner = admin
		_, err := routing.CallAny(ctx, admin.Router, protocol.MethodGetInventory, &protocol.GetInventoryRequest{
			Owners:        []*protocol.Owner{{Bucket: bucket, Key: key, VersionId: versionID}},
			MaxEntryBytes: 1, SupportedVersion: protocol.SupportedClusterVersion,
		})
		return err
	})
	if protocol.GetCode(err) == protocol.Code_UNAVAILABLE {
		return nil, err
	}
	return InspectInOwner(ctx, cells, owner, bucket, key, versionID)
}

// InspectInOwner is InspectVersion in the cell that owns the key. It begins with first, one of cells.
func InspectInOwner(
	ctx context.Context, cells operator.CellList, first *operator.Client, bucket, key, versionID string,
) (report *ObjectReport, err error) {
	err = cells.CallOwner(ctx, first, func(admin *operator.Client) (err error) {
		report, err = InspectVersion(ctx, admin, bucket, key, versionID)
		return err
	})
	return report, err
}

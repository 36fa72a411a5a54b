package cell

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// These bound the chunks of one upload, and the uploads of one key, that are copied at once.
const maxConcurrentChunks, maxConcurrentUploads = 8, 8

// rowPair holds the rows of one item in both cells.
type rowPair struct {
	item                *protocol.MoveItem
	source, destination *protocol.ItemRows
}

// copyKey makes the destination's versions of a key equal to those in rows.source. It does the same for uploadIDs, and
// for the uploads of the versions that it adds or removes. It leaves a valid key at every step.
func (c *copier) copyKey(ctx context.Context, rows rowPair, uploadIDs []uint64) error {
	expected := slices.Clone(rows.source.Versions)
	slices.Reverse(expected)
	indexes := make(map[versionKey]int, len(expected))
	for index, version := range expected {
		indexes[newVersionKey(version)] = index
	}
	// A version can only be added as the newest, so those that follow a missing one are surplus too.
	var kept, surplus []*protocol.MovedVersion
	for _, version := range slices.Backward(rows.destination.Versions) {
		if index, isExpected := indexes[newVersionKey(version)]; isExpected && index == len(kept) {
			kept = append(kept, version)
			continue
		}
		surplus, uploadIDs = append(surplus, version), append(uploadIDs, version.UploadId)
	}
	err := c.visitVersions(ctx, surplus, func(ctx context.Context, version *protocol.MovedVersion) error {
		return c.importRows(ctx, &protocol.ImportCommand{
			Item: rows.item, Change: &protocol.ImportCommand_RemoveVersion{RemoveVersion: version.Identity},
		})
	})
	if err != nil {
		return err
	}
	for _, version := range expected[len(kept):] {
		uploadIDs = append(uploadIDs, version.UploadId)
	}
	if err := c.copyUploads(ctx, rows.item, uploadIDs); err != nil {
		return err
	}
	if err := c.addVersions(ctx, rows.item, expected[len(kept):]); err != nil {
		return err
	}
	// Apply estimates the date at which a version became noncurrent whenever its successor changes.
	if len(expected) > 1 && len(kept) < max(len(expected), len(rows.destination.Versions)) {
		current, err := readItemRows(ctx, c.destination, []*protocol.MoveItem{rows.item})
		if err != nil {
			return err
		}
		kept = current[0].Versions
	}
	var outdated []*protocol.MovedVersion
	for _, version := range kept {
		if index, isExpected := indexes[newVersionKey(version)]; isExpected &&
			!bytes.Equal(version.Row, expected[index].Row) {
			outdated = append(outdated, expected[index])
		}
	}
	return c.visitVersions(ctx, outdated, func(ctx context.Context, version *protocol.MovedVersion) error {
		return c.putVersion(ctx, rows.item, version, noTurn)
	})
}

// versionKey is a comparable protocol.VersionIdentity.
type versionKey struct {
	versionID string
	version   uint64
}

func newVersionKey(version *protocol.MovedVersion) versionKey {
	return versionKey{version.Identity.VersionId, version.Identity.Version}
}

// copyUploads ignores the ID 0.
func (c *copier) copyUploads(ctx context.Context, key *protocol.MoveItem, uploadIDs []uint64) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxConcurrentUploads)
	for _, id := range slices.Compact(slices.Sorted(slices.Values(uploadIDs))) {
		if id == 0 {
			continue
		}
		copies.Go(func() error {
			pairs, err := c.readRowPairs(ctx, []*protocol.MoveItem{{Bucket: key.Bucket, Key: key.Key, UploadId: id}})
			if err != nil {
				return err
			}
			return c.copyUpload(ctx, pairs[0])
		})
	}
	return copies.Wait()
}

// decodeUpload returns nil if rows has none.
func decodeUpload(rows *protocol.ItemRows) (*metadatapb.Upload, error) {
	if rows.Upload == nil {
		return nil, nil
	}
	upload := &metadatapb.Upload{}
	return upload, upload.UnmarshalVT(rows.Upload.Row)
}

func (c *copier) copyUpload(ctx context.Context, rows rowPair) error {
	expected, expectedErr := decodeUpload(rows.source)
	actual, actualErr := decodeUpload(rows.destination)
	if err := cmp.Or(expectedErr, actualErr); err != nil {
		return err
	}
	const open, replaced = metadatapb.UploadPhase_OPEN, metadatapb.UploadPhase_REPLACED
	isExpected := schema.IsMovedUpload(expected) && !rows.source.Upload.IsOrphaned
	isReusable := isExpected && !rows.destination.Upload.GetIsOrphaned() &&
		(expected.EqualVT(actual) || actual.GetPhase() == open && expected.Phase != replaced)
	if !isReusable {
		for _, removal := range rows.destination.ListRemovals(c.moveID, rows.item) {
			if err := c.importRows(ctx, removal); err != nil {
				return err
			}
		}
		actual, rows.destination = nil, &protocol.ItemRows{}
	}
	if !isExpected || actual.GetPhase() == metadatapb.UploadPhase_COMPLETED {
		return nil
	}
	putUpload := func(isStaged bool) error {
		return c.importRows(ctx, &protocol.ImportCommand{Item: rows.item, Change: &protocol.ImportCommand_PutUpload{
			PutUpload: &protocol.PutUpload{Upload: rows.source.Upload, IsStaged: isStaged},
		}})
	}
	isCompleted := expected.Phase == metadatapb.UploadPhase_COMPLETED
	if err := putUpload(isCompleted); err != nil {
		return err
	}
	if err := c.copyParts(ctx, rows, expected.Phase != replaced); err != nil || !isCompleted {
		return err
	}
	return putUpload(false)
}

// chunkKey identifies the content of a chunk of an upload.
type chunkKey struct {
	partID     uint64
	chunkIndex uint32
	writeID    protocol.TransactionID
}

func newChunkKey(moved *protocol.MovedChunk) chunkKey {
	return chunkKey{moved.Chunk.Owner.PartId, moved.Chunk.Owner.ChunkIndex, moved.WriteTransactionId}
}

// copyParts copies the finished parts and, if copiesChunks, their chunks and the completion records, which are part 0.
func (c *copier) copyParts(ctx context.Context, rows rowPair, copiesChunks bool) error {
	isExpectedPart, isExpectedChunk := map[uint64]bool{0: true}, map[chunkKey]bool{}
	for _, part := range rows.source.Parts {
		isExpectedPart[part.Description.PartId] = part.IsFinished
	}
	for _, chunk := range rows.source.Chunks {
		isExpectedChunk[newChunkKey(chunk)] = copiesChunks && isExpectedPart[chunk.Chunk.Owner.PartId]
	}
	isSurplus, isFinished, isPresent := map[uint64]bool{}, map[uint64]bool{}, map[chunkKey]bool{}
	for _, part := range rows.destination.Parts {
		if isFinished[part.Description.PartId] = part.IsFinished; !isExpectedPart[part.Description.PartId] {
			isSurplus[part.Description.PartId] = true
		}
	}
	for _, chunk := range rows.destination.Chunks {
		if isPresent[newChunkKey(chunk)] = true; !isExpectedChunk[newChunkKey(chunk)] {
			isSurplus[chunk.Chunk.Owner.PartId] = true
		}
	}
	for partID := range isSurplus {
		removal := &protocol.ImportCommand{Item: rows.item, Change: &protocol.ImportCommand_RemovePart{RemovePart: partID}}
		if err := c.importRows(ctx, removal); err != nil {
			return err
		}
	}
	var copies, finishes errgroup.Group
	copies.SetLimit(maxConcurrentChunks)
	var hasFailed atomic.Bool
	for _, chunk := range rows.source.Chunks {
		key := newChunkKey(chunk)
		if isExpectedChunk[key] && (!isPresent[key] || isSurplus[key.partID]) && !hasFailed.Load() {
			owner := chunk.Chunk.Owner
			owner.Bucket, owner.Key = rows.item.Bucket, rows.item.Key
			copies.Go(func() error {
				err := c.chunks.copyUploadChunk(ctx, owner, chunk)
				hasFailed.CompareAndSwap(false, err != nil)
				return err
			})
		}
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	finishes.SetLimit(maxConcurrentChunks)
	for _, part := range rows.source.Parts {
		if id := part.Description.PartId; part.IsFinished && (!isFinished[id] || isSurplus[id]) {
			finishes.Go(func() error {
				return c.importRows(
					ctx, &protocol.ImportCommand{Item: rows.item, Change: &protocol.ImportCommand_PutPart{PutPart: part}},
				)
			})
		}
	}
	return finishes.Wait()
}

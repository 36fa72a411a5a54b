package retained

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A fragment is no object. This file joins the fragments of each object of one chunk, and recovers that object as the
// write that they encode. An upload keeps its fragments with its other chunks.

type fragmentGroupID struct {
	objectName
	fsck.EncodingID
}

// fragmentGroup holds the fragments of one encoding that no row names.
type fragmentGroup struct {
	id fragmentGroupID
	// versionID is that of any footer. A fragment of a null version has none if that version was current.
	versionID string
	sources   fsck.ChunkSources
	isDone    bool
}

// collectFragments recovers the groups to which writes add enough fragments, and keeps the others.
func (r *recovery) collectFragments(ctx context.Context, writes []fsck.RetainedWrite) error {
	complete := map[fragmentGroupID]*fragmentGroup{}
	for _, write := range writes {
		if write.Fragment == nil || write.Owner.UploadId != 0 || !write.HasUnreferencedReplica {
			continue
		}
		id := fragmentGroupID{objectName{write.Owner.Bucket, write.Owner.Key}, fsck.GetEncodingID(write.Fragment)}
		group := cmp.Or(r.fragmentGroups[id], &fragmentGroup{id: id})
		r.fragmentGroups[id], group.versionID = group, cmp.Or(group.versionID, write.Owner.VersionId)
		if fsck.CountIndexes(group.sources.AddWrites(write).Fragments) >= int(id.DataCount) {
			complete[id] = group
		}
	}
	err := visitConcurrently(ctx, maps.Values(complete), func(ctx context.Context, group *fragmentGroup) error {
		return r.recoverGroup(ctx, group, false)
	})
	for id, group := range complete {
		if group.isDone {
			delete(r.fragmentGroups, id)
		}
	}
	return err
}

// recoverRemainingFragments follows the scan. Failures are reported in a second pass, because a group may be left from
// an aborted conversion to another shape, whose write another group recovers.
func (r *recovery) recoverRemainingFragments(ctx context.Context) error {
	for _, isFinal := range []bool{false, true} {
		err := visitConcurrently(ctx, maps.Values(r.fragmentGroups), func(ctx context.Context, group *fragmentGroup) error {
			return r.recoverGroup(ctx, group, isFinal)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// recoverGroup sets group.isDone unless its fragments do not give the chunk. It reports that only if isFinal.
func (r *recovery) recoverGroup(ctx context.Context, group *fragmentGroup, isFinal bool) error {
	if group.isDone {
		return nil
	}
	id, sources := group.id, &fsck.ChunkSources{Fragments: slices.Clip(group.sources.Fragments)}
	owner := &protocol.Owner{Bucket: id.bucket, Key: id.key, VersionId: group.versionID}
	c := r.newSingleChunkCandidate(
		fsck.RetainedWrite{TransactionID: id.WriteID, Size: id.Size, Checksum: id.Checksum, Owner: owner}, sources)
	// The replicas of the write, or other fragments, may have given it its line.
	if group.isDone = r.isReported(formatRecoveredKey(id.objectName, c.keySuffix)); group.isDone {
		return nil
	}
	isReadable, err := r.addNamedFragments(ctx, group, sources)
	if group.isDone = isReadable; isReadable || err != nil {
		return err
	}
	if !isFinal {
		l, content, err := c.open(ctx)
		if err != nil {
			return ctx.Err()
		}
		c.open = func(context.Context) (layout, io.Reader, error) { return l, content, nil }
	}
	group.isDone = true
	return r.recoverObject(ctx, c)
}

// addNamedFragments adds the fragments to sources that the metadata names for the write of group, unless it has that
// write in readable form.
func (r *recovery) addNamedFragments(
	ctx context.Context, group *fragmentGroup, sources *fsck.ChunkSources,
) (isReadable bool, _ error) {
	name, versionID := group.id.objectName, cmp.Or(group.versionID, protocol.NullVersionID)
	version, err := r.inspectVersion(ctx, name, versionID)
	switch chunk := version.FindSingleChunk(group.sources.Fragments[0].Fragment); {
	case chunk == nil:
		return false, err
	case chunk.IsReadable():
		return true, nil
	}
	chunks, err := r.reader.ListChunks(ctx, &protocol.Owner{Bucket: name.bucket, Key: name.key, VersionId: versionID})
	if len(chunks) == 1 && chunks[0].Stripe.GetWriteTransactionId() == group.id.WriteID {
		sources.AddChunk(chunks[0])
	}
	return false, err
}

func (r *recovery) isReported(recoveredKey string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reportedKeys[xxh3.HashString128(recoveredKey)]
}

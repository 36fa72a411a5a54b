package cell

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// maxConcurrentVersions bounds the versions, of all keys together, that are added, updated or removed at once.
const maxConcurrentVersions = 512

// turn orders the import of a version behind that of its predecessor. The next import is sent without waiting for the
// reply. If the two are reordered or the first fails, Apply refuses one, or the key's next attempt finds the gap.
type turn struct {
	// previous is closed once the predecessor's import has been sent. It is nil without a predecessor.
	previous <-chan struct{}
	// markSent may be called repeatedly.
	markSent func()
}

// noTurn is the turn of an import that has no neighbours.
var noTurn = turn{markSent: func() {}}

func (t turn) waitForPredecessor(ctx context.Context) error {
	if t.previous == nil {
		return nil
	}
	select {
	case <-t.previous:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// addVersions stages the chunks of versions concurrently, and pipelines their imports in order.
func (c *copier) addVersions(ctx context.Context, item *protocol.MoveItem, versions []*protocol.MovedVersion) error {
	imports, ctx := errgroup.WithContext(ctx)
	var previous chan struct{}
	for _, version := range versions {
		// Reserving in order keeps later versions from using up the limits while they wait for an earlier one.
		size := version.Chunk.GetChunk().GetSize()
		if err := c.versionPermits.Acquire(ctx, 1); err != nil {
			return cmp.Or(imports.Wait(), err)
		}
		if err := c.chunks.reserveBytes(ctx, size); err != nil {
			c.versionPermits.Release(1)
			return cmp.Or(imports.Wait(), err)
		}
		sent := make(chan struct{})
		own := turn{previous: previous, markSent: sync.OnceFunc(func() { close(sent) })}
		previous = sent
		imports.Go(func() error {
			defer c.versionPermits.Release(1)
			defer c.chunks.window.release(size)
			err := c.addVersion(ctx, item, version, own)
			if err == nil {
				c.addedVersionCount.Add(1)
			}
			return err
		})
	}
	return imports.Wait()
}

func (c *copier) addVersion(
	ctx context.Context, item *protocol.MoveItem, version *protocol.MovedVersion, own turn,
) error {
	if version.Chunk != nil {
		owner := &protocol.Owner{Bucket: item.Bucket, Key: item.Key, VersionId: version.Identity.VersionId}
		return c.chunks.copyReservedChunk(ctx, owner, version.Chunk, version.Row, own)
	}
	if err := own.waitForPredecessor(ctx); err != nil {
		return err
	}
	return c.putVersion(ctx, item, version, own)
}

func (c *copier) putVersion(
	ctx context.Context, item *protocol.MoveItem, version *protocol.MovedVersion, own turn,
) error {
	command := &protocol.ImportCommand{
		MoveId: c.moveID, Item: item, Change: &protocol.ImportCommand_PutVersion{PutVersion: version.Row},
	}
	_, err := routing.CallLeaderPipelined(ctx, c.destination.Router, protocol.MethodImportVersion, command, own.markSent)
	return err
}

// visitVersions calls change for all versions concurrently, within the bound of all keys.
func (c *copier) visitVersions(
	ctx context.Context, versions []*protocol.MovedVersion, change func(context.Context, *protocol.MovedVersion) error,
) error {
	changes, ctx := errgroup.WithContext(ctx)
	for _, version := range versions {
		if err := c.versionPermits.Acquire(ctx, 1); err != nil {
			return cmp.Or(changes.Wait(), err)
		}
		changes.Go(func() error {
			defer c.versionPermits.Release(1)
			return change(ctx, version)
		})
	}
	return changes.Wait()
}

// findBaseVersion returns the version of rows that precedes firstID, or the zero value if there is none.
func findBaseVersion(rows *protocol.ItemRows, firstID string) versionKey {
	if count := len(rows.Versions); count > 0 && rows.Versions[count-1].Identity.VersionId < firstID {
		return newVersionKey(rows.Versions[count-1])
	}
	return versionKey{}
}

// hasCommonBase reports whether the versions that the reads have omitted can be left alone. They are then equal in
// both cells, or a later entry of the journal names them.
func (p rowPair) hasCommonBase() bool {
	return findBaseVersion(p.source, p.item.FirstVersionId) == findBaseVersion(p.destination, p.item.FirstVersionId)
}

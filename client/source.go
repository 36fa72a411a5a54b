package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/client/internal/chunkcache"
	"github.com/zalvora/zalstore/client/internal/chunkio"
	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// minSilenceTimeout is the time that volumes get to answer a read which starts near or after
// protocol.UnavailableTimeout.
const minSilenceTimeout = time.Second

// minRepeatedLookupTimeout is the time, above that of an election, that the lookup after such a read gets.
const minRepeatedLookupTimeout = 1750 * time.Millisecond

// maxInterruptionCount is the number of interrupted reads of a segment that restart protocol.UnavailableTimeout.
const maxInterruptionCount = 8

// errVersionReclaimed makes Get start over, or ends a download that has already returned bytes.
var errVersionReclaimed = newErrorf(ErrUnreadable, "the version was replaced or deleted and is no longer readable")

// chunkRange selects the bytes from start to end of a chunk that begins at the object offset chunkOffset.
type chunkRange struct {
	cell        *cellClient
	chunk       *protocol.Chunk
	chunkOffset int64
	start, end  int
	// isFirst means that Get has not returned, and can still start over with another version.
	isFirst bool
	// groupMember is nil except for the first range.
	groupMember *rpc.GroupMember
}

// alignToBlocks returns the smallest range of whole blocks that contains r.
func (r chunkRange) alignToBlocks() (start, end int) {
	end = min(protocol.CountBlocks(r.end)*protocol.BlockBytes, int(r.chunk.Size))
	return r.start - r.start%protocol.BlockBytes, end
}

func (r chunkRange) countBlockBytes() int {
	start, end := r.alignToBlocks()
	return end - start
}

// versionSource reads one version of an object from the cache or from its volumes. It is immutable.
type versionSource struct {
	client      *Client
	bucket, key string
	version     uint64
	versionID   string
	isCacheable bool
}

// readSegment returns the bytes of selection. It passes reservation on to the segment, or releases it.
func (s *versionSource) readSegment(
	ctx context.Context, selection chunkRange, reservation memory.Reservation,
) (segment, error) {
	startTime := time.Now()
	payload, err := s.readBlocks(ctx, selection)
	if err != nil {
		reservation.Release()
		return segment{}, protocol.WithoutEffect(err)
	}
	start, _ := selection.alignToBlocks()
	return segment{
		data: payload.Bytes()[selection.start-start : selection.end-start], owner: payload, reservation: reservation,
		readTime: time.Since(startTime),
	}, nil
}

func (s *versionSource) readBlocks(ctx context.Context, selection chunkRange) (cached *buffer.Buffer, err error) {
	start, end := selection.alignToBlocks()
	cache := s.client.cache
	unit := chunkcache.Segment{CellID: selection.cell.cacheID, Chunk: selection.chunk, End: int(selection.chunk.Size)}
	if !s.isCacheable {
		unit.Start = start - start%streamSegmentBytes
		if unit.End = min(unit.End, unit.Start+streamSegmentBytes); !cache.RecordRead(unit, end-start) {
			return s.readFromVolumes(ctx, selection)
		}
	}
	extraBytes := unit.End - unit.Start - (end - start)
	isWholeUnit, mayLoadUnit := extraBytes == 0, extraBytes == 0
	if !s.isCacheable {
		var reservation memory.Reservation
		reservation, mayLoadUnit = s.client.downloadBudget.TryReserve(extraBytes, readAheadUtilization)
		defer reservation.Release()
	}
	if mayLoadUnit {
		cached, err = cache.GetOrLoad(ctx, unit, func() (*buffer.Buffer, error) {
			return s.readFromVolumes(ctx, chunkRange{
				chunk: unit.Chunk, chunkOffset: selection.chunkOffset, start: unit.Start, end: unit.End,
				cell: selection.cell, isFirst: selection.isFirst, groupMember: selection.groupMember,
			})
		})
	} else if cached = cache.Get(unit); cached == nil {
		return s.readFromVolumes(ctx, selection)
	}
	if isWholeUnit || err != nil {
		return cached, err
	}
	// A reference would keep the whole unit in memory after its eviction, beyond what the download has reserved.
	defer cached.Release()
	payload := buffer.Get(end - start)
	copy(payload.Bytes(), cached.Bytes()[start-unit.Start:])
	return payload, nil
}

// readFromVolumes repeats the lookup whenever no replica is readable, because repair may have moved the chunk (R10).
func (s *versionSource) readFromVolumes(ctx context.Context, selection chunkRange) (*buffer.Buffer, error) {
	blocks := chunkio.BlockRange{Bucket: s.bucket, Key: s.key, Chunk: selection.chunk, GroupMember: selection.groupMember}
	blocks.Start, blocks.End = selection.alignToBlocks()
	cell := selection.cell
	var err error
	if blocks.DataKey, err = cell.keys.FindKey(ctx, blocks.Chunk.Encryption); err != nil {
		return nil, err
	}
	var backoff retry.Backoff
	for startTime, interruptionCount := time.Now(), 0; ; {
		silenceTimeout := max(protocol.UnavailableTimeout-time.Since(startTime), minSilenceTimeout)
		payload, readError := cell.reader.Read(ctx, blocks, silenceTimeout)
		if readError == nil || ctx.Err() != nil || protocol.GetCode(readError) == protocol.Code_OVERLOADED {
			return payload, readError
		}
		if errors.Is(readError, chunkio.ErrInterrupted) && interruptionCount < maxInterruptionCount {
			startTime, interruptionCount = time.Now(), interruptionCount+1
		}
		if err := backoff.Wait(ctx); err != nil {
			return nil, err
		}
		lookupContext, cancel := context.WithTimeout(ctx,
			max(protocol.RefusalDeadline-time.Since(startTime), minRepeatedLookupTimeout))
		current, owner, err := s.findChunks(lookupContext, selection.chunkOffset, 1)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			return nil, newErrorf(ErrUnavailable, "no coordinator answered after a read of key %q failed: %v", s.key, readError)
		}
		needsOtherReplicas := errors.Is(readError, chunkio.ErrAllReplicasDamaged) ||
			time.Since(startTime) >= protocol.UnavailableTimeout
		if errors.Is(err, errVersionReclaimed) && !needsOtherReplicas && !selection.isFirst {
			continue // The replicas outlive their row by the deletion grace.
		} else if err != nil {
			return nil, err
		}
		if needsOtherReplicas && owner == cell && hasSameReplicas(current[0], blocks.Chunk) {
			return nil, newErrorf(ErrUnreadable, "chunk at offset %d of key %q is unreadable: %v",
				selection.chunkOffset, s.key, readError)
		}
		blocks.Chunk, cell = current[0], owner
	}
}

// findChunks returns at least the first of the chunks that hold length bytes from chunkOffset on, and their cell.
func (s *versionSource) findChunks(
	ctx context.Context, chunkOffset, length int64,
) ([]*protocol.Chunk, *cellClient, error) {
	response, cell, err := s.client.lookUpObject(ctx, &protocol.LookupRequest{
		Bucket: s.bucket, Key: s.key, Offset: chunkOffset, Length: uint64(length), VersionId: s.versionID,
	})
	switch code := protocol.GetCode(err); {
	case err == nil && response.Object.Version == s.version:
		return response.Chunks, cell, nil
	case err == nil || code == protocol.Code_KEY_NOT_FOUND || code == protocol.Code_BUCKET_NOT_FOUND,
		code == protocol.Code_VERSION_NOT_FOUND || code == protocol.Code_VERSION_IS_DELETE_MARKER:
		return nil, nil, fmt.Errorf("key %q, offset %d: %w", s.key, chunkOffset, errVersionReclaimed)
	default:
		return nil, nil, err
	}
}

func hasSameReplicas(left, right *protocol.Chunk) bool {
	return slices.EqualFunc(left.Replicas, right.Replicas, func(left, right *protocol.Replica) bool {
		return left.VolumeId == right.VolumeId && left.TransactionId == right.TransactionId
	})
}

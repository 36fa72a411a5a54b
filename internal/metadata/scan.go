package metadata

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// scanPageRows is the number of rows that one iterator reads. A longer-lived one would pin obsolete tables.
	scanPageRows = 8192
	// rangesPerWorker evens out the work, since ranges differ in size.
	rangesPerWorker = 8
	// minLoggedScanDuration keeps the scans of a small store out of the log.
	minLoggedScanDuration = 500 * time.Millisecond
)

// congestedScanPacer spaces the pages of a worker while Apply is congested.
var congestedScanPacer = async.Pacer{PauseRatio: 4}

type ownedChunk struct {
	owner *protocol.Owner
	chunk *protocol.Chunk
}

// ScanChunks calls visit, from up to parallelism goroutines, for each chunk that has a replica on a volume that
// isVolumeSelected selects. visit may block and may retain its arguments; the owner always has bucket and key set.
//
// The scan uses no snapshot. It visits once every chunk that qualifies from its start to its end, in some state that
// the row had in between. It skips the chunks of removed uploads, which are about to be freed. It slows down
// while Apply is congested.
func (s *Store) ScanChunks(
	ctx context.Context, parallelism int, isVolumeSelected func(protocol.VolumeID) bool,
	visit func(*protocol.Owner, *protocol.Chunk) error,
) error {
	defer s.logScan(time.Now())
	parallelism = max(parallelism, 1)
	ranges, err := readStore(s, func(d *database, _ *reader) ([]keyRange, error) {
		return d.splitOwnerTables(parallelism * rangesPerWorker)
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for _, bounds := range ranges {
		group.Go(func() error { return s.scanChunksInRange(ctx, bounds, isVolumeSelected, visit) })
	}
	return group.Wait()
}

func (s *Store) logScan(startTime time.Time) {
	if duration := time.Since(startTime); duration >= minLoggedScanDuration {
		s.options.Logger.Info("metadata scan ended", "duration", duration)
	}
}

// splitOwnerTables covers each table of owner rows with up to about rangeCount ranges that span equally many files.
func (d *database) splitOwnerTables(rangeCount int) ([]keyRange, error) {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return nil, err
	}
	files := slices.Concat(levels...)
	var ranges []keyRange
	for _, table := range []byte{schema.TableChunk, schema.TableObject} {
		starts := [][]byte{schema.NewKey(table)}
		for _, file := range files {
			if key := file.Smallest.UserKey; key[0] == table {
				starts = append(starts, bytes.Clone(key))
			}
		}
		slices.SortFunc(starts, bytes.Compare)
		starts = slices.CompactFunc(starts, bytes.Equal)
		stride := len(starts)/rangeCount + 1
		for index := 0; index < len(starts); index += stride {
			end := schema.MakePrefixEnd(schema.NewKey(table))
			if index+stride < len(starts) {
				end = starts[index+stride]
			}
			ranges = append(ranges, keyRange{starts[index], end})
		}
	}
	return ranges, nil
}

func (s *Store) scanChunksInRange(
	ctx context.Context, bounds keyRange, isVolumeSelected func(protocol.VolumeID) bool,
	visit func(*protocol.Owner, *protocol.Chunk) error,
) error {
	for bounds.start != nil {
		if err := ctx.Err(); err != nil {
			return err
		}
		startTime := time.Now()
		page, err := readStore(s, func(_ *database, r *reader) (page []ownedChunk, _ error) {
			page, bounds.start = r.readChunkPage(bounds, isVolumeSelected)
			return page, nil
		})
		if err != nil {
			return err
		}
		if s.GetCongestion() > TargetCongestion && !congestedScanPacer.Pause(ctx, startTime) {
			return ctx.Err()
		}
		for _, match := range page {
			if err := visit(match.owner, match.chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

// readChunkPage returns the selected chunks among the first scanPageRows rows of bounds, and the key of the next row.
func (r *reader) readChunkPage(
	bounds keyRange, isVolumeSelected func(protocol.VolumeID) bool,
) (page []ownedChunk, nextKey schema.Key) {
	isSelected := func(replica schema.ReplicaName) bool { return isVolumeSelected(replica.VolumeID) }
	rowCount := 0
	for key, value := range r.ScanRange(bounds.start, bounds.end) {
		if rowCount++; rowCount > scanPageRows {
			nextKey = bytes.Clone(key)
			break
		}
		if chunk, hasChunk := schema.DecodeChunk(r, key, value); hasChunk &&
			slices.ContainsFunc(chunk.Replicas[:], isSelected) {
			page = append(page, ownedChunk{schema.ParseOwnerKey(key), chunk.ToMessage()})
		}
	}
	names := uploadNameCache{reader: r}
	for _, match := range page {
		names.fillOwner(match.owner)
	}
	return slices.DeleteFunc(page, func(match ownedChunk) bool { return match.owner.Key == "" }), nextKey
}

// uploadNameCache remembers the last upload that it read, because the chunks of an upload are adjacent.
type uploadNameCache struct {
	reader   *reader
	uploadID uint64
	upload   *protocol.Upload
}

// fillOwner completes a result of ParseOwnerKey with bucket and key. They stay empty if the upload was removed.
func (c *uploadNameCache) fillOwner(owner *protocol.Owner) {
	if owner.UploadId == 0 {
		return
	}
	if owner.UploadId != c.uploadID {
		c.uploadID, c.upload = owner.UploadId, schema.GetUpload(c.reader, owner.UploadId).GetDescription()
	}
	owner.Bucket, owner.Key = c.upload.GetBucket(), c.upload.GetKey()
}

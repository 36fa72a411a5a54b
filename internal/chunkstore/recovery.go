package chunkstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
)

const (
	// markerFileName is a state file that holds the marker. Its format version is that of the whole store.
	markerFileName     = "marker"
	indexDirectoryName = "index"
	// recentSegmentCount is the number of segments whose last replica is read at every start.
	recentSegmentCount = 4
)

// scannedRecord is a record that recovery has found in a segment.
type scannedRecord struct {
	entry                     index.Entry
	sequence, durableSequence uint64
}

// recoverFromDisk appends nothing and never raises the position, so it may be interrupted and repeated any number of
// times before the volume registers (R12).
func (s *Store) recoverFromDisk(ctx context.Context) error {
	segmentIDs, err := s.openFiles()
	if err != nil {
		return err
	}
	switch err = s.loadIndex(); {
	case err == nil:
		err = s.replayTail(segmentIDs)
	case errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt):
		err = s.rebuildIndex(ctx, segmentIDs, err)
	}
	if err != nil {
		return err
	}
	if err := s.checkIndexAgainstSegments(); err != nil {
		return err
	}
	// New records go to a new segment, so no later recovery sees a torn record whose sequence number has been reused.
	s.state.TailSegmentID, s.state.TailOffset = slices.Max(append(segmentIDs, s.state.TailSegmentID))+1, 0
	s.writer.nextSegmentID = s.state.TailSegmentID
	s.writer.batch = batch{sequence: s.state.Sequence, durableSequence: s.state.Sequence}
	for isSaved := false; !isSaved; isSaved = s.index.IsLoadable() {
		if err := s.writeCheckpoint(); disk.IsFull(err) && s.index.IsLoadable() {
			// Reads work meanwhile, and the Sync that precedes the first vote writes this checkpoint.
			break
		} else if err != nil {
			return err
		}
	}
	return s.refreshSpace()
}

func (s *Store) openFiles() ([]uint32, error) {
	if err := disk.CreateDirectory(s.fs, s.directory); err != nil {
		return nil, err
	}
	segmentIDs, err := listSegmentIDs(s.fs, s.directory)
	if err != nil {
		return nil, err
	}
	s.marker, err = readMarker(s.fs, s.directory)
	if errors.Is(err, os.ErrNotExist) && len(segmentIDs) == 0 {
		_, _ = rand.Read(s.marker[:]) // It never fails.
		s.marker[0] |= 1              // A search skips zeros fastest if the first byte differs.
		err = disk.WriteStateFile(s.fs, s.fs.PathJoin(s.directory, markerFileName), formatVersion, s.marker[:])
	}
	if err != nil {
		return nil, err
	}
	for _, segmentID := range segmentIDs {
		if _, err := s.openSegment(segmentID); err != nil {
			return nil, err
		}
	}
	if err := s.space.open(); err != nil {
		return nil, err
	}
	return segmentIDs, disk.SyncDirectory(s.fs, s.directory)
}

func readMarker(fs vfs.FS, directory string) (marker, error) {
	content, err := disk.ReadStateFile(fs, fs.PathJoin(directory, markerFileName), formatVersion)
	if err != nil {
		return marker{}, err
	}
	if len(content) != markerBytes {
		return marker{}, fmt.Errorf("%w: marker has %d bytes, expected %d", disk.ErrCorrupt, len(content), markerBytes)
	}
	return marker(content), nil
}

func (s *Store) loadIndex() (err error) {
	if s.index, s.savedMetadata, err = index.Load(s.fs, s.fs.PathJoin(s.directory, indexDirectoryName)); err != nil {
		return err
	}
	return s.decodeMetadata(s.savedMetadata)
}

// replayTail adds the records that were staged after the checkpoint. It ignores compaction's copies, whose sources
// are freed only after a checkpoint.
func (s *Store) replayTail(segmentIDs []uint32) error {
	var tail []scannedRecord
	for segmentIndex, segmentID := range segmentIDs {
		if segmentID < s.state.TailSegmentID {
			continue
		}
		var startOffset int64
		if segmentID == s.state.TailSegmentID {
			startOffset = int64(s.state.TailOffset)
		}
		records, err := s.segments[segmentID].recoverRecords(startOffset, segmentIndex == len(segmentIDs)-1)
		if err != nil {
			return err
		}
		tail = append(tail, records...)
	}
	durableSequence := findDurableSequence(tail)
	tail = slices.DeleteFunc(tail, func(record scannedRecord) bool { return record.sequence <= s.state.Sequence })
	slices.SortFunc(tail, func(left, right scannedRecord) int { return cmp.Compare(left.sequence, right.sequence) })
	for _, record := range tail {
		isIntact := record.entry.State == index.Staged
		if isIntact && record.sequence == s.state.Sequence+1 {
			s.state.Sequence++
		}
		if (isIntact || record.sequence <= durableSequence) &&
			s.index.Get(record.entry.TransactionID).State == index.Absent {
			s.index.Set(record.entry)
		}
	}
	// A gap that a later footer proves to have been synced is damage. A gap in the last batch looks like a torn write;
	// if it is damage after all, the position stops below a committed vote, which also causes an audit.
	if s.state.Sequence < durableSequence {
		s.logger.Error("log is damaged before its tail", "first_lost_sequence", s.state.Sequence+1,
			"synced_sequence", durableSequence)
		s.state.UnauditedLossCount++
	}
	return nil
}

// rebuildIndex stages every record that is still on the disk, and resets the position.
func (s *Store) rebuildIndex(ctx context.Context, segmentIDs []uint32, cause error) (err error) {
	s.state = logState{}
	if len(segmentIDs) > 0 {
		s.logger.Error("rebuilding the index from the segments", "segment_count", len(segmentIDs), "cause", cause)
		s.state.UnauditedLossCount = 1
	}
	if s.index, err = index.Create(s.fs, s.fs.PathJoin(s.directory, indexDirectoryName)); err != nil {
		return err
	}
	for segmentIndex, segmentID := range segmentIDs {
		records, err := s.segments[segmentID].recoverRecords(0, segmentIndex == len(segmentIDs)-1)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, record := range records {
			if s.index.Get(record.entry.TransactionID).State != index.Staged {
				s.index.Set(record.entry)
			}
		}
	}
	return nil
}

func findDurableSequence(records []scannedRecord) (durableSequence uint64) {
	for _, record := range records {
		durableSequence = max(durableSequence, record.durableSequence)
	}
	return durableSequence
}

// recoverRecords returns the records from startOffset on, as staged or damaged, and makes them durable.
func (g *segment) recoverRecords(startOffset int64, isLastSegment bool) ([]scannedRecord, error) {
	g.markAllAsGarbage()
	var records []scannedRecord
	err := scanRecords(g.file, g.footerCodec, extent{start: startOffset, end: g.size.Load()},
		func(entry index.Entry, f *footer, isIntact bool) {
			if !isIntact {
				entry.State = index.Damaged
			}
			records = append(records, scannedRecord{entry: entry, sequence: f.sequence, durableSequence: f.durableSequence})
		})
	if err != nil || !isLastSegment {
		return records, err
	}
	return records, g.rewriteLastBatch(records)
}

// rewriteLastBatch writes and syncs the records that no footer proves durable. Syncing alone would not do: after a
// failed sync the page cache holds them as clean pages that the disk has never received (R11).
func (g *segment) rewriteLastBatch(records []scannedRecord) error {
	durableSequence := findDurableSequence(records)
	first := slices.IndexFunc(records, func(record scannedRecord) bool { return record.sequence > durableSequence })
	if first < 0 {
		return nil
	}
	start, end := roundDownToPage(int64(records[first].entry.Offset)), records[len(records)-1].entry.GetEndOffset()
	pages := make([]byte, roundUpToPage(end)-start)
	if _, err := g.file.ReadAt(pages[:min(roundUpToPage(end), g.size.Load())-start], start); err != nil {
		return err
	}
	if err := g.file.WritePages(start, pages); err != nil {
		return err
	}
	return g.file.Sync()
}

// checkIndexAgainstSegments finds segments that are missing, truncated or older than the index, as in a copy of the
// directory that was made file by file while the volume ran. It also queues segments without replicas for removal.
func (s *Store) checkIndexAgainstSegments() error {
	lastEntries := s.findLastEntries()
	for segmentID, target := range s.segments {
		if lastEntries[segmentID] == nil {
			target.markAllAsGarbage()
		}
	}
	needsVerification := map[uint32]bool{}
	for segmentID, last := range lastEntries {
		if s.segments[segmentID] == nil {
			if _, err := s.openSegment(segmentID); err != nil {
				return err
			}
		}
		isRecent := segmentID+recentSegmentCount > s.state.TailSegmentID
		if last.State != index.Damaged && (isRecent || last.GetEndOffset() > s.segments[segmentID].size.Load()) {
			if _, err := s.Describe(last.TransactionID); err != nil {
				needsVerification[segmentID] = true
			}
		}
	}
	if len(needsVerification) > 0 {
		for entry := range s.IterateReplicas(0) {
			if needsVerification[entry.SegmentID] {
				_, _ = s.Verify(entry.TransactionID) // It records its result in the index.
			}
		}
	}
	return nil
}

// findLastEntries returns the entry with the highest offset in each segment.
func (s *Store) findLastEntries() map[uint32]*index.Entry {
	lastEntries := map[uint32]*index.Entry{}
	var last *index.Entry
	for entry := range s.IterateReplicas(0) {
		// Consecutive replicas nearly always share a segment, which saves most map lookups.
		if last == nil || last.SegmentID != entry.SegmentID {
			if lastEntries[entry.SegmentID] == nil {
				lastEntries[entry.SegmentID] = new(entry)
			}
			last = lastEntries[entry.SegmentID]
		}
		if entry.Offset > last.Offset {
			*last = entry
		}
	}
	return lastEntries
}

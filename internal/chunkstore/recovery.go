package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
)

const (
	indexDirectoryName = "index"
	// recentSegmentCount is the number of segments whose last replica is read at every start.
	recentSegmentCount = 4
)

// recoverFromDisk appends nothing and never raises the position, so it may be interrupted and repeated any number of
// times before the volume registers (R12).
func (s *Store) recoverFromDisk(ctx context.Context) error {
	segmentIDs, err := s.openFiles()
	if err != nil {
		return err
	}
	var unscanned []*segment
	switch unscanned, err = s.loadIndex(); {
	case err == nil:
		err = cmp.Or(s.replayTail(segmentIDs), s.rescanSegments(ctx, unscanned))
	case errors.Is(err, os.ErrNotExist) || disk.IsDamaged(err):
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
	s.updateOldestGarbageTime()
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
	if s.directoryLink, err = disk.NewLink(s.fs, s.directory); err != nil {
		return nil, err
	}
	if s.marker, err = loadMarker(s.fs, s.directory); err != nil {
		return nil, err
	}
	for _, segmentID := range segmentIDs {
		if _, err := s.openSegment(segmentID, false); disk.IsDamaged(err) && s.segments[segmentID] == nil {
			s.logger.Error("segment cannot be opened", "segment", segmentID, "error", err)
			s.addSegment(segmentID, unreadableFile{openErr: err}, nil, false)
		} else if err != nil {
			return nil, err
		}
	}
	_ = s.writer.spare.removeFile() // It holds no data, so it must not keep the store from opening.
	return segmentIDs, disk.SyncDirectory(s.fs, s.directory)
}

func (s *Store) loadIndex() (unscanned []*segment, err error) {
	if s.index, s.savedMetadata, err = index.Load(s.fs, s.fs.PathJoin(s.directory, indexDirectoryName)); err != nil {
		return nil, err
	}
	return s.decodeMetadata(s.savedMetadata)
}

// replayTail adds the records that were staged after the checkpoint.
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
		records, err := s.recoverRecords(s.segments[segmentID], startOffset, segmentIndex == len(segmentIDs)-1)
		if err != nil {
			return err
		}
		tail = append(tail, records...)
	}
	durableSequence := findDurableSequence(tail)
	copies := slices.DeleteFunc(slices.Clone(tail), func(record scannedRecord) bool { return record.sequence != 0 })
	tail = slices.DeleteFunc(tail, func(record scannedRecord) bool { return record.sequence <= s.state.Sequence })
	slices.SortFunc(tail, func(left, right scannedRecord) int { return cmp.Compare(left.sequence, right.sequence) })
	for _, record := range tail {
		isIntact := record.entry.State == index.Staged
		if isIntact && record.sequence == s.state.Sequence+1 {
			s.state.Sequence++
		}
		mayBeVoted := isIntact || record.hasReadError || record.sequence <= durableSequence
		if mayBeVoted && s.index.Get(record.entry.TransactionID).State == index.Absent {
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
	s.adoptCopies(copies, s.state.Sequence < durableSequence)
	return nil
}

// adoptCopies keeps the moved records of the tail whose sources are gone. A source is freed only after a checkpoint
// names its copy, so this matters if that checkpoint was lost. hasGap means that some source may not be in the index.
func (s *Store) adoptCopies(copies []scannedRecord, hasGap bool) {
	for _, record := range copies {
		current := s.index.Get(record.entry.TransactionID)
		isNeeded := current.State == index.Absent && hasGap || current.State != index.Absent && !s.isIntact(current)
		if isNeeded && (record.entry.State == index.Staged || record.hasReadError) {
			s.index.Set(record.entry)
		}
	}
}

func (s *Store) isIntact(entry index.Entry) bool {
	source := s.segments[entry.SegmentID]
	if source == nil {
		return false
	}
	record, err := source.readRecord(entry, wholePayload, readCached)
	defer record.payload.Release()
	return err == nil && record.verifyPayload(record.payload.Bytes()) == nil
}

// rescanSegments adds the records that read errors hid from an earlier start. It may bring back removed ones.
func (s *Store) rescanSegments(ctx context.Context, targets []*segment) error {
	for _, target := range targets {
		records, err := s.recoverRecords(target, 0, false)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		s.adoptCopies(records, true)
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
		records, err := s.recoverRecords(s.segments[segmentID], 0, segmentIndex == len(segmentIDs)-1)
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

// checkIndexAgainstSegments finds segments that are missing, truncated or older than the index, as in a copy of the
// directory that was made file by file while the volume ran. It also queues segments without replicas for removal.
func (s *Store) checkIndexAgainstSegments() error {
	summaries := s.summarizeSegments()
	for segmentID, target := range s.segments {
		if summaries[segmentID] == nil {
			target.markAllAsGarbage()
		}
	}
	var damaged []*segment
	for segmentID, summary := range summaries {
		if s.segments[segmentID] == nil {
			if _, err := s.openSegment(segmentID, false); err != nil {
				return err
			}
		}
		target, last := s.segments[segmentID], summary.lastEntry
		target.recordCount = summary.recordCount
		isRecent := segmentID+recentSegmentCount > s.state.TailSegmentID
		if last.State != index.Damaged && (isRecent || last.GetEndOffset() > target.size.Load()) {
			if _, err := s.Describe(last.TransactionID); err != nil {
				damaged = append(damaged, target)
			}
		}
	}
	if len(damaged) > 0 {
		for _, entry := range s.iterateSegmentEntries(damaged) {
			_, _ = s.Verify(entry.TransactionID) // It records its result in the index.
		}
	}
	return nil
}

type segmentSummary struct {
	// lastEntry has the highest offset.
	lastEntry   index.Entry
	recordCount int
}

// summarizeSegments returns a summary of each segment that the index names.
func (s *Store) summarizeSegments() map[uint32]*segmentSummary {
	summaries := map[uint32]*segmentSummary{}
	var summary *segmentSummary
	for entry := range s.IterateReplicas(0) {
		// Consecutive replicas nearly always share a segment, which saves most map lookups.
		if summary == nil || summary.lastEntry.SegmentID != entry.SegmentID {
			if summaries[entry.SegmentID] == nil {
				summaries[entry.SegmentID] = &segmentSummary{lastEntry: entry}
			}
			summary = summaries[entry.SegmentID]
		}
		if summary.recordCount++; entry.Offset > summary.lastEntry.Offset {
			summary.lastEntry = entry
		}
	}
	return summaries
}

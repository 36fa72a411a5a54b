package chunkstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

const segmentSuffix = ".segment"

// extent is a byte range of a segment that excludes end.
type extent struct {
	start, end int64
}

func getExtent(entry index.Entry) extent {
	return extent{start: int64(entry.Offset), end: entry.GetEndOffset()}
}

func roundDownToPage(offset int64) int64 {
	return offset &^ (disk.PageBytes - 1)
}

func roundUpToPage(offset int64) int64 {
	return roundDownToPage(offset + disk.PageBytes - 1)
}

// ErrReadFailed is wrapped by the error for a replica that the disk failed to read. Its bytes may still be intact.
var ErrReadFailed = errors.New("read failed")

// errNotResident is the result of readResident for bytes that only the disk has.
var errNotResident = errors.New("bytes are not in memory")

// readMode selects whether the page cache, the disk or either may answer a read.
type readMode uint8

const (
	readCached readMode = iota
	readUncached
	readResident
)

// segment is one file of the log.
type segment struct {
	footerCodec
	file     disk.SparseFile
	resident *disk.ResidentReader
	// link is nil if file is an unreadableFile.
	link     *disk.Link
	openTime time.Time
	// unscanned holds the extents in which recovery may have missed a record because of read errors. They are never
	// freed (R7), and each start scans the segment again.
	unscanned []extent
	// size and allocatedBytes are as of the last measureSegment.
	size, allocatedBytes atomic.Int64
	// isActive is true while the writer may append. isSealRequested asks it to stop.
	isActive, isSealRequested atomic.Bool
	// hasUnsyncedHoles asks the writer to sync the active segment.
	hasUnsyncedHoles, needsFooterCheck atomic.Bool

	// Store.mutex guards the remaining fields. reclaim.go describes the backlogs.
	garbage, shared, dirty backlog
	// isSparse means that the segment awaits compaction.
	isSparse bool
	// reclaimableShare is as of the last visit. It has the segment visited again once the store tolerates less.
	reclaimableShare float64
	// isVisitScheduled makes the next pass of the reclamation visit the segment even without garbage.
	isVisitScheduled bool
	// recordCount is the number of index entries in the segment. smallRecordCount is as of the last visit.
	recordCount, smallRecordCount int
}

func getSegmentPath(fs vfs.FS, directory string, segmentID uint32) string {
	return fs.PathJoin(directory, fmt.Sprintf("%010d%s", segmentID, segmentSuffix))
}

// listSegmentIDs returns the segments in directory in ascending order.
func listSegmentIDs(fs vfs.FS, directory string) ([]uint32, error) {
	return disk.ListNumberedFiles[uint32](fs, directory, "", segmentSuffix)
}

// listSegments returns the selected segments in ascending order. The caller holds the mutex.
func (s *Store) listSegments(isSelected func(*segment) bool) (selected []*segment) {
	for _, candidate := range s.segments {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
	}
	slices.SortFunc(selected, func(left, right *segment) int { return cmp.Compare(left.segmentID, right.segmentID) })
	return selected
}

// openSegment opens or creates a segment and adds it to the store.
func (s *Store) openSegment(segmentID uint32, isActive bool) (*segment, error) {
	path := getSegmentPath(s.fs, s.directory, segmentID)
	file, err := s.fs.OpenSparseFile(path)
	if err != nil {
		return nil, err
	}
	link, err := disk.NewLink(s.fs, path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := s.addSegment(segmentID, file, &link, isActive)
	return opened, s.measureSegment(opened)
}

func (s *Store) addSegment(segmentID uint32, file disk.SparseFile, link *disk.Link, isActive bool) *segment {
	added := &segment{
		footerCodec: footerCodec{marker: s.marker, segmentID: segmentID}, file: file, link: link, openTime: time.Now(),
		resident: disk.NewResidentReader(file),
	}
	added.isActive.Store(isActive)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.segments[segmentID] != nil {
		panicf("segment %d is opened twice", segmentID)
	}
	s.segments[segmentID] = added
	return added
}

// measureSegment updates the space accounting after an allocation or a deallocation.
func (s *Store) measureSegment(target *segment) error {
	isSealed := !target.isActive.Load()
	size, allocatedBytes, err := target.file.GetSize()
	if err == nil {
		if previousSize := target.size.Swap(size); isSealed && size < previousSize {
			target.needsFooterCheck.Store(true)
		}
		s.space.segmentBytes.Add(allocatedBytes - target.allocatedBytes.Swap(allocatedBytes))
	}
	return err
}

// removeSegment need not be durable, because Open finds every segment without replicas.
func (s *Store) removeSegment(target *segment) error {
	if target.link != nil {
		// The path may name the segment of another store by now.
		if err := target.link.Check(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	delete(s.segments, target.segmentID)
	s.mutex.Unlock()
	s.space.segmentBytes.Add(-target.allocatedBytes.Swap(0))
	err := errors.Join(target.file.Close(), s.fs.Remove(getSegmentPath(s.fs, s.directory, target.segmentID)))
	if target.link == nil {
		return nil // An unreadable inode may also be impossible to remove.
	}
	return err
}

// readExtent returns the bytes of target with one disk read of whole pages.
func (g *segment) readExtent(target extent, mode readMode) (*buffer.Buffer, error) {
	offset := roundDownToPage(target.start)
	content := buffer.Get(int(roundUpToPage(target.end) - offset))
	var readBytes int
	var err error
	switch mode {
	case readCached:
		readBytes, err = g.file.ReadAt(content.Bytes(), offset)
	case readUncached:
		readBytes, err = g.file.ReadUncached(offset, content.Bytes())
	case readResident:
		if readBytes = content.Len(); !g.resident.TryRead(content.Bytes(), offset) {
			content.Release()
			return nil, errNotResident
		}
	}
	if offset+int64(readBytes) < target.end {
		content.Release()
		return nil, g.newShortReadError(target.start, err)
	}
	content.Trim(int(target.start-offset), int(target.end-offset))
	return content, nil
}

func (g *segment) newShortReadError(offset int64, cause error) error {
	if !errors.Is(cause, io.EOF) {
		cause = fmt.Errorf("%w: %w", ErrReadFailed, cause)
	}
	return protocol.WithCode(protocol.Code_REPLICA_CORRUPT,
		fmt.Errorf("segment %d, offset %d: %w", g.segmentID, offset, cause))
}

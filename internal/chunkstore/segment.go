package chunkstore

import (
	"errors"
	"fmt"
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

// segment is one file of the log.
type segment struct {
	footerCodec
	file     disk.SparseFile
	openTime time.Time
	// size and allocatedBytes are as of the last measureSegment.
	size, allocatedBytes atomic.Int64
	// isActive is true while the writer may append. isSealRequested asks it to stop.
	isActive, isSealRequested atomic.Bool

	// garbage holds the extents of removed records that are not yet punched. They may overlap live records.
	// isSparse means that the segment awaits compaction. Store.mutex guards both.
	garbage  []extent
	isSparse bool
}

func getSegmentPath(fs vfs.FS, directory string, segmentID uint32) string {
	return fs.PathJoin(directory, fmt.Sprintf("%010d%s", segmentID, segmentSuffix))
}

// listSegmentIDs returns the segments in directory in ascending order.
func listSegmentIDs(fs vfs.FS, directory string) ([]uint32, error) {
	return disk.ListNumberedFiles[uint32](fs, directory, "", segmentSuffix)
}

// openSegment opens or creates a segment and adds it to the store.
func (s *Store) openSegment(segmentID uint32) (*segment, error) {
	file, err := s.fs.OpenSparseFile(getSegmentPath(s.fs, s.directory, segmentID))
	if err != nil {
		return nil, err
	}
	opened := &segment{
		footerCodec: footerCodec{marker: s.marker, segmentID: segmentID}, file: file, openTime: time.Now(),
	}
	s.mutex.Lock()
	s.segments[segmentID] = opened
	s.mutex.Unlock()
	return opened, s.measureSegment(opened)
}

// measureSegment updates the space accounting after an allocation or a deallocation.
func (s *Store) measureSegment(target *segment) error {
	size, allocatedBytes, err := target.file.GetSize()
	if err == nil {
		target.size.Store(size)
		s.space.segmentBytes.Add(allocatedBytes - target.allocatedBytes.Swap(allocatedBytes))
	}
	return err
}

// removeSegment need not be durable, because Open finds every segment without replicas.
func (s *Store) removeSegment(target *segment) error {
	s.mutex.Lock()
	delete(s.segments, target.segmentID)
	s.mutex.Unlock()
	s.space.segmentBytes.Add(-target.allocatedBytes.Swap(0))
	return errors.Join(target.file.Close(), s.fs.Remove(getSegmentPath(s.fs, s.directory, target.segmentID)))
}

// readExtent returns the bytes of target with one disk read of whole pages.
func (g *segment) readExtent(target extent) (*buffer.Buffer, error) {
	offset := roundDownToPage(target.start)
	content := buffer.Get(int(roundUpToPage(target.end) - offset))
	if readBytes, err := g.file.ReadAt(content.Bytes(), offset); offset+int64(readBytes) < target.end {
		content.Release()
		return nil, protocol.Errorf(protocol.Code_REPLICA_CORRUPT, "segment %d, offset %d: %v", g.segmentID,
			target.start, err)
	}
	content.Trim(int(target.start-offset), int(target.end-offset))
	return content, nil
}

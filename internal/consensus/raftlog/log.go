// Package raftlog stores a Raft log and its hard state in checksummed, recycled segment files.
package raftlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

var (
	// ErrCorrupt is wrapped by the error for damage that a crash cannot have caused.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrCompacted means that the requested entries have been removed.
	ErrCompacted = errors.New("raft log entries are compacted")
)

// HardState is the part of a Raft node's state that is stored with the entries.
type HardState struct {
	Term, Vote, Commit uint64
}

// State describes the durable content of a log. A log without entries has FirstIndex == LastIndex+1.
type State struct {
	HardState
	FirstIndex, LastIndex, LastTerm uint64
}

// Slice is a part of a log at one moment.
type Slice struct {
	State State
	// PreviousTerm is the term of the entry before Entries, or 0 if the log does not hold it.
	PreviousTerm uint64
	Entries      []*raftpb.Entry
}

// Log is a durable Raft log. Calls of Append and Reset must be serialized, and so must calls of Compact. Everything
// else is safe for concurrent use.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64

	// The caller of Append and Reset owns these. file is nil until the first write.
	file       vfs.File
	scratch    []byte
	writeError error

	// Only Compact sets hasSpare, and only a write clears it.
	hasSpare atomic.Bool
	// Only Rewrite clears isTruncated.
	isTruncated atomic.Bool

	// mutex guards the following fields and is never held during I/O.
	mutex sync.Mutex
	index logIndex
	// lastReplacedSequence is the last segment that a Rewrite has replaced.
	lastReplacedSequence uint64
}

// GetState returns the state as of the last completed write.
func (l *Log) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.state
}

// GetTerm returns the term of an index from FirstIndex-1 to LastIndex. It does no I/O.
func (l *Log) GetTerm(index uint64) (term uint64, ok bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.getTerm(index)
}

// HasEntry reports whether GetTerm(index) returns term.
func (l *Log) HasEntry(index, term uint64) bool {
	actual, ok := l.GetTerm(index)
	return ok && actual == term
}

// GetBytesAfter returns the disk space of the segments that hold entries after index.
func (l *Log) GetBytesAfter(index uint64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var totalBytes int64
	for _, segment := range l.index.segments {
		if l.index.getFirstIndexAfter(segment.sequence) > index+1 {
			totalBytes += l.getAllocatedBytes(segment)
		}
	}
	return totalBytes
}

func (l *Log) getAllocatedBytes(segment *segment) int64 {
	return max(segment.length, l.segmentBytes)
}

// FindSegmentSuffixIndex returns the first index of the fewest last segments whose records have at least minBytes, or
// that of the log if it is smaller.
func (l *Log) FindSegmentSuffixIndex(minBytes int64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segments := l.index.segments
	for i := len(segments) - 1; i > 0; i-- {
		if minBytes -= segments[i].length; minBytes <= 0 {
			return l.index.getFirstIndexAfter(segments[i-1].sequence)
		}
	}
	return l.index.state.FirstIndex
}

// FindTailIndex returns the first index of a suffix of the log that has at most maxBytes.
func (l *Log) FindTailIndex(maxBytes int) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := l.index.state.LastIndex + 1
	for i := len(l.index.extents) - 1; i >= 0 && l.index.extents[i].size <= maxBytes; i-- {
		index = l.index.extents[i].firstIndex
		maxBytes -= l.index.extents[i].size
	}
	return index
}

// ReadEntries returns consecutive entries from firstIndex, about maxBytes of them but at least one if there is any.
// The result's State is valid even with an error.
func (l *Log) ReadEntries(firstIndex uint64, maxBytes int) (Slice, error) {
	slice, extents, endIndex := l.findExtents(firstIndex, maxBytes)
	if firstIndex < slice.State.FirstIndex {
		return slice, ErrCompacted
	}
	for i, extent := range extents {
		extentEndIndex := endIndex
		if i+1 < len(extents) {
			extentEndIndex = extents[i+1].firstIndex
		}
		entries, err := l.readExtent(extent)
		if err != nil {
			if firstIndex < l.GetState().FirstIndex {
				return slice, ErrCompacted
			}
			if l.isLostToTruncation(extent.segment) {
				err = ErrTruncated
			}
			return slice, fmt.Errorf("read %s: %w", l.getSegmentPath(extent.segment.sequence), err)
		}
		start := max(firstIndex, extent.firstIndex) - extent.firstIndex
		slice.Entries = append(slice.Entries, entries[start:extentEndIndex-extent.firstIndex]...)
	}
	return slice, nil
}

func (l *Log) findExtents(firstIndex uint64, maxBytes int) (slice Slice, extents []extent, endIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slice.State = l.index.state
	slice.PreviousTerm, _ = l.index.getTerm(firstIndex - 1)
	if firstIndex < slice.State.FirstIndex || firstIndex > slice.State.LastIndex {
		return slice, nil, 0
	}
	for _, extent := range l.index.extents[l.index.countExtentsThrough(firstIndex)-1:] {
		if maxBytes -= extent.size; maxBytes < 0 && len(extents) > 0 {
			return slice, extents, extent.firstIndex
		}
		extents = append(extents, extent)
	}
	return slice, extents, slice.State.LastIndex + 1
}

func (l *Log) readExtent(extent extent) ([]*raftpb.Entry, error) {
	file, err := l.fs.Open(l.getSegmentPath(extent.segment.sequence))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, extent.size)
	if count, err := file.ReadAt(data, extent.offset); count < len(data) {
		return nil, err
	}
	var entries []*raftpb.Entry
	validBytes, err := scanRecords(data, extent.segment.salt, extent.offset, func(r record, _ int) error {
		entries = append(entries, r.entries...)
		return nil
	})
	if err == nil && validBytes < len(data) {
		err = fmt.Errorf("%w: record at offset %d fails its checksum", ErrCorrupt, extent.offset+int64(validBytes))
	}
	return entries, err
}

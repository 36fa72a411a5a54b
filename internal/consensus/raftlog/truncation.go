package raftlog

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// A write to a file that another program has truncated extends it again, so a file that ended with its last record
// would keep its expected size. A segment therefore ends with a sentinel byte beyond its records. Recovery ignores it,
// like the old content of a recycled file.
const (
	sentinel = 0xff
	// minSentinelDistance is the least number of bytes between the records and a sentinel that has just been moved.
	minSentinelDistance = 512
)

// ErrTruncated means that another program has truncated a segment of the open log. Only Rewrite can write afterwards.
var ErrTruncated = errors.New("a raft log segment was truncated while in use")

// sizeSyncer is a file whose sync has to stat it anyway.
type sizeSyncer interface {
	SyncDataAndGetSize() (int64, error)
}

func syncDataAndGetSize(file vfs.File) (int64, error) {
	if syncer, ok := file.(sizeSyncer); ok {
		return syncer.SyncDataAndGetSize()
	}
	if err := file.SyncData(); err != nil {
		return 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// writeSentinel extends the open segment beyond endOffset and returns its new minimum size. The distance grows
// geometrically, so few writes need this.
func (l *Log) writeSentinel(endOffset int64) (fileBytes int64, err error) {
	fileBytes = endOffset + min(endOffset/2, max(l.segmentBytes-endOffset, 0)) + minSentinelDistance
	_, err = l.file.WriteAt([]byte{sentinel}, fileBytes-1)
	return fileBytes, err
}

// moveSentinel replaces the sentinel at the end of oldFileBytes by one beyond endOffset. It reads the old one last,
// which finds any truncation that the new one hides.
func (l *Log) moveSentinel(oldFileBytes, endOffset int64) (fileBytes int64, err error) {
	if fileBytes, err = l.writeSentinel(endOffset); err != nil {
		return 0, err
	}
	var old [1]byte
	if _, err := l.file.ReadAt(old[:], oldFileBytes-1); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if old[0] != sentinel {
		l.isTruncated.Store(true)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.index.getLastSegment().fileBytes = fileBytes
	return fileBytes, nil
}

// IsTruncated reports whether a write or CheckSegmentSizes has found a truncated segment. It does no I/O.
func (l *Log) IsTruncated() bool {
	return l.isTruncated.Load()
}

// CheckSegmentSizes looks for truncated segments. A write checks only its own. Calls are serialized with Compact.
func (l *Log) CheckSegmentSizes() {
	l.mutex.Lock()
	segments := l.index.segments
	l.mutex.Unlock()
	for _, segment := range segments {
		if l.isSegmentShort(segment) {
			l.isTruncated.Store(true)
		}
	}
}

// isSegmentShort returns false if the size is unknown. The file's reads and writes report such errors.
func (l *Log) isSegmentShort(s *segment) bool {
	l.mutex.Lock()
	expectedBytes := max(s.length, s.fileBytes)
	l.mutex.Unlock()
	info, err := l.fs.Stat(l.getSegmentPath(s.sequence))
	return err == nil && info.Size() < expectedBytes
}

// isLostToTruncation reports whether a failed read of s may be due to a truncation, even a repaired one.
func (l *Log) isLostToTruncation(s *segment) bool {
	if l.isSegmentShort(s) || l.IsTruncated() {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return s.sequence <= l.lastReplacedSequence
}

// Rewrite replaces all segments by one that holds hardState and entries, which follow previousIndex. It counts as a
// call of both Append and Compact. One record holds everything, so a crash leaves no partial log that looks intact.
func (l *Log) Rewrite(hardState HardState, previousIndex, previousTerm uint64, entries []*raftpb.Entry) error {
	for {
		if err := l.closeFile(); err != nil {
			return err
		}
		l.mutex.Lock()
		l.lastReplacedSequence = l.index.getLastSegment().sequence
		l.mutex.Unlock()
		l.isTruncated.Store(false)
		err := l.commitRecord(record{
			hardState: hardState, previousIndex: previousIndex, previousTerm: previousTerm, entries: entries,
			isReset: true,
		})
		if err == nil {
			return l.Compact(previousIndex, 0)
		} else if !errors.Is(err, ErrTruncated) {
			return err
		}
	}
}

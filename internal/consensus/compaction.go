package consensus

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	compactionInterval = 500 * time.Millisecond
	// stateBytesPerLogByte extends the retention with the cost of a checkpoint. 300 GB of state keep 11 minutes of the
	// peak load, so a member whose machine reboots catches up from the log.
	stateBytesPerLogByte = 64
)

// runCompaction keeps the log within its size, and checks it for truncation, until ctx is done.
func (s *catchUpSource) runCompaction(ctx context.Context) error {
	for async.Sleep(ctx, compactionInterval) {
		if err := s.storeLock.run(ctx, s.compactLog); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *catchUpSource) compactLog() error {
	s.log.CheckSegmentSizes()
	s.applier.digests.trimDigests(s.log.GetState().FirstIndex)
	stateMachine, retentionBytes := s.config.StateMachine, s.config.LogRetentionBytes
	flushedIndex, limitBytes := stateMachine.GetFlushedIndex(), s.updateLogLimit()
	if flushedIndex < s.applier.getState().index &&
		s.log.GetBytesAfter(flushedIndex) > min(retentionBytes/flushesPerRetention, limitBytes) {
		if err := stateMachine.Flush(); err != nil {
			return fmt.Errorf("flush the state machine: %w", err)
		}
	}
	// The log is the state machine's write-ahead log, so only flushed entries may go (R15).
	maxIndex := stateMachine.GetFlushedIndex()
	if checkpoint, retainedIndex, isIdle := s.checkpoints.getCheckpoint(); checkpoint != nil {
		// Once the retained log outgrows the checkpoint, a slow receiver is better served by a new checkpoint.
		canRetainAfter := func(index uint64) bool {
			return !isIdle && s.log.GetBytesAfter(index) <= retentionBytes+getCheckpointBytes(checkpoint)
		}
		switch {
		case canRetainAfter(checkpoint.Applied.Index):
			// Receivers share the checkpoint, and another may be behind the one that set retainedIndex.
			maxIndex = min(maxIndex, checkpoint.Applied.Index)
		case canRetainAfter(retainedIndex):
			maxIndex = min(maxIndex, retainedIndex)
		default:
			if err := s.removeCheckpoint(); err != nil {
				return err
			}
		}
	}
	if s.fullLogBytes != 0 {
		// A limit of one segment would otherwise leave lagging members no entries whenever a segment begins.
		maxIndex = min(maxIndex, s.log.FindSegmentSuffixIndex(retentionBytes/segmentsPerRetention/2)-1)
	}
	return s.log.Compact(maxIndex, min(max(retentionBytes, stateMachine.GetStateBytes()/stateBytesPerLogByte), limitBytes))
}

// updateLogLimit returns the size beyond which the log would use the space that deletes and restarts need. A much
// smaller log would make lagging members copy a checkpoint, for which their disks may lack the space.
func (s *catchUpSource) updateLogLimit() int64 {
	if s.config.IsDiskFull == nil || !s.config.IsDiskFull() {
		s.fullLogBytes = 0
		return math.MaxInt64
	}
	if s.fullLogBytes == 0 {
		// The next segment then reuses the file of the oldest.
		segmentBytes := s.config.LogRetentionBytes / segmentsPerRetention
		s.fullLogBytes = max(s.log.GetBytesAfter(0)-segmentBytes, segmentBytes)
	}
	return s.fullLogBytes
}

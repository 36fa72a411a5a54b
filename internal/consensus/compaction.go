package consensus

import (
	"context"
	"fmt"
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
	stateMachine, retentionBytes := s.config.StateMachine, s.config.LogRetentionBytes
	flushedIndex := stateMachine.GetFlushedIndex()
	if flushedIndex < s.applier.getState().index &&
		s.log.GetBytesAfter(flushedIndex) > retentionBytes/flushesPerRetention {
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
	return s.log.Compact(maxIndex, max(retentionBytes, stateMachine.GetStateBytes()/stateBytesPerLogByte))
}

package consensus

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/raftlog"
)

// logWrite is the argument of one Append.
type logWrite struct {
	hardState raftlog.HardState
	entries   []*raftpb.Entry
}

// rewriteLog makes a truncated log durable again, with write as its end. The flush covers the applied entries, and tail
// holds all others. The caller holds logLock and storeLock.
func (s *storage) rewriteLog(tail logTail, write logWrite) error {
	if err := s.config.StateMachine.Flush(); err != nil {
		return fmt.Errorf("flush the state machine after a truncation of the log: %w", err)
	}
	// One batch of flushed entries spares a slightly lagging member a checkpoint.
	baseIndex := min(s.config.StateMachine.GetFlushedIndex(), s.log.FindTailIndex(copyBatchBytes)-1)
	baseIndex = max(baseIndex, tail.baseIndex)
	tail.entries = slices.Clip(tail.entries)
	tail.appendEntries(write.entries)
	baseTerm, err := tail.Term(baseIndex)
	if err != nil {
		return err
	}
	if err := s.log.Rewrite(write.hardState, baseIndex, baseTerm, tail.entries[baseIndex-tail.baseIndex:]); err != nil {
		return err
	}
	s.config.Logger.Warn("restored files of the Raft log that were truncated while in use", "first_index", baseIndex+1)
	s.config.OnLogRewritten()
	return nil
}

// rewriteLogAtExit repairs a truncation that the ended Raft loop has not, before its tail is discarded.
func (r *raftLoop) rewriteLogAtExit() error {
	log := r.node.log
	return r.node.storeLock.run(context.WithoutCancel(r.ctx), func() error {
		if log.CheckSegmentSizes(); !log.IsTruncated() {
			return nil
		}
		if r.appends.isBusy {
			return r.node.rewriteLog(*r.tail, r.appends.running)
		}
		return r.node.rewriteLog(*r.tail, logWrite{hardState: log.GetState().HardState})
	})
}

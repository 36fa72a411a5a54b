package consensus

import (
	"cmp"
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// replayLog applies the log up to its commit index. A log that a restored checkpoint has overtaken is emptied first.
func (j *joiner) replayLog(ctx context.Context) error {
	if j.needsCheckpoint {
		return nil
	}
	applied := j.applier.getState()
	if !j.log.HasEntry(applied.index, applied.term) {
		return j.logLock.run(ctx, func() error {
			state := withMinTerm(j.log.GetState().HardState, applied.term)
			state.Commit = applied.index
			return j.log.Reset(state, applied.index, applied.term)
		})
	}
	return j.scanLog(applied.index+1, j.log.GetState().Commit, func(entries []*raftpb.Entry) error {
		return cmp.Or(j.applier.applyEntries(entries), ctx.Err())
	})
}

// scanLog reads the entries from firstIndex to lastIndex from disk, in batches.
func (s *storage) scanLog(firstIndex, lastIndex uint64, visit func([]*raftpb.Entry) error) error {
	for firstIndex <= lastIndex {
		slice, err := s.log.ReadEntries(firstIndex, copyBatchBytes)
		if err != nil {
			return err
		}
		if slice.State.LastIndex < lastIndex {
			return fmt.Errorf("the log ends at index %d, expected at least %d", slice.State.LastIndex, lastIndex)
		}
		entries := slice.Entries[:min(uint64(len(slice.Entries)), lastIndex-firstIndex+1)]
		if err := visit(entries); err != nil {
			return err
		}
		firstIndex += uint64(len(entries))
	}
	return nil
}

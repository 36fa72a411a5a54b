package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/raftlog"
)

// entryOverheadBytes approximates the memory of an entry without its data.
const entryOverheadBytes = 128

// logTail is the raft.Storage: the durable entries that are unapplied or recent, in memory. The Raft loop therefore
// never reads the disk. A member that needs older entries gets a snapshot message without data, and copies them.
type logTail struct {
	initialHardState raftlog.HardState
	initialConfState *raftpb.ConfState

	// The entries follow baseIndex. Raft keeps subslices, so elements are never overwritten.
	baseIndex, baseTerm uint64
	entries             []*raftpb.Entry
	totalBytes          int
}

func getEntryBytes(entries ...*raftpb.Entry) int {
	totalBytes := 0
	for _, entry := range entries {
		totalBytes += entryOverheadBytes + len(entry.Data)
	}
	return totalBytes
}

// limitEntries returns the longest prefix of entries within maxBytes, but at least one entry.
func limitEntries(entries []*raftpb.Entry, maxBytes int) []*raftpb.Entry {
	for i, entry := range entries {
		if maxBytes -= getEntryBytes(entry); maxBytes < 0 && i > 0 {
			return slices.Clip(entries[:i])
		}
	}
	return slices.Clip(entries)
}

func (s *storage) getTailBytes() int {
	return int(s.config.LogRetentionBytes / tailsPerRetention)
}

func (s *storage) loadTail() (*logTail, error) {
	state, appliedIndex, configuration := s.log.GetState(), s.applier.getState().index, s.getAppliedConfiguration()
	// The commit index is written only with other records, so the state machine may be ahead of it.
	state.Commit = max(state.Commit, appliedIndex)
	tail := &logTail{
		initialHardState: state.HardState,
		initialConfState: &raftpb.ConfState{
			Voters: getMemberIDs(configuration.Voters), Learners: getMemberIDs(configuration.Learners),
		},
		baseIndex: min(appliedIndex, s.log.FindTailIndex(s.getTailBytes())-1),
	}
	tail.baseTerm, _ = s.log.GetTerm(tail.baseIndex)
	return tail, s.scanLog(tail.baseIndex+1, state.LastIndex, func(entries []*raftpb.Entry) error {
		tail.appendEntries(entries)
		return nil
	})
}

// spliceEntries returns entries with added in place of those from its first index on. It overwrites no element.
func spliceEntries(entries, added []*raftpb.Entry) (result, removed []*raftpb.Entry) {
	keptCount := len(entries)
	for len(added) > 0 && keptCount > 0 && entries[keptCount-1].GetIndex() >= added[0].GetIndex() {
		keptCount--
	}
	if keptCount < len(entries) {
		entries, removed = slices.Clip(entries[:keptCount]), entries[keptCount:]
	}
	return append(entries, added...), removed
}

func (t *logTail) appendEntries(added []*raftpb.Entry) {
	var removed []*raftpb.Entry
	t.entries, removed = spliceEntries(t.entries, added)
	t.totalBytes += getEntryBytes(added...) - getEntryBytes(removed...)
}

// trimEntries drops applied entries while the tail exceeds maxBytes.
func (t *logTail) trimEntries(appliedIndex uint64, maxBytes int) {
	for t.totalBytes > maxBytes && t.baseIndex < appliedIndex {
		first := t.entries[0]
		t.baseIndex, t.baseTerm, t.entries = first.GetIndex(), first.GetTerm(), t.entries[1:]
		t.totalBytes -= getEntryBytes(first)
	}
}

func (t *logTail) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := t.initialHardState
	return &raftpb.HardState{
		Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit,
	}, raftpb.EnsureConfState(t.initialConfState), nil
}

func (t *logTail) Entries(firstIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	if firstIndex <= t.baseIndex {
		return nil, raft.ErrCompacted
	}
	return limitEntries(t.entries[firstIndex-t.baseIndex-1:endIndex-t.baseIndex-1],
		int(min(maxBytes, math.MaxInt))), nil
}

func (t *logTail) Term(index uint64) (uint64, error) {
	switch {
	case index < t.baseIndex:
		return 0, raft.ErrCompacted
	case index == t.baseIndex:
		return t.baseTerm, nil
	case index > t.baseIndex+uint64(len(t.entries)):
		return 0, raft.ErrUnavailable
	}
	return t.entries[index-t.baseIndex-1].GetTerm(), nil
}

func (t *logTail) FirstIndex() (uint64, error) {
	return t.baseIndex + 1, nil
}

func (t *logTail) LastIndex() (uint64, error) {
	return t.baseIndex + uint64(len(t.entries)), nil
}

func (t *logTail) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(t.baseIndex), Term: new(t.baseTerm)}}, nil
}

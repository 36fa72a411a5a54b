package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

type idleMachine struct {
	StateMachine
}

func (idleMachine) DecodeCommands(Entry) DecodedCommands { return nil }

// A source can restart on an old disk after the report that made it one.
func TestSourceThatFellBehindOverwritesNoEntry(t *testing.T) {
	log, err := raftlog.Open(vfs.NewMem(), "/log", 1<<20)
	require.NoError(t, err)
	defer log.Close()
	newBatch := func(term uint64) entryBatch {
		last := &consensuspb.LogPosition{Term: term, Index: 1}
		return entryBatch{
			&consensuspb.FetchEntriesResponse{Last: last}, []*raftpb.Entry{{Index: &last.Index, Term: &term}},
		}
	}
	fetched := make(chan entryBatch, 2)
	fetched <- newBatch(3)
	fetched <- newBatch(2)
	close(fetched)

	j := &joiner{
		Node: &Node{storage: &storage{log: log, logLock: newLock(), applier: &applier{stateMachine: idleMachine{}}}},
	}
	require.ErrorIs(t, j.storeBatches(t.Context(), fetched, make(chan struct{}, 2)), errSourceBehind)
	require.True(t, log.HasEntry(1, 3))
}

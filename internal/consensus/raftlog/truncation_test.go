package raftlog

import (
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The small entry fits before the sentinel, and the large one moves it, which extends the truncated file again.
func TestTruncationIsFoundAndRewritten(t *testing.T) {
	for _, keptBytes := range []int64{0, segmentHeaderBytes + 10} {
		for _, entryBytes := range []int{1, 4096} {
			t.Run(fmt.Sprintf("kept=%d,entry=%d", keptBytes, entryBytes), func(t *testing.T) {
				directory, state := t.TempDir(), HardState{Term: 1, Vote: 7, Commit: 1}
				log, err := Open(vfs.Default, directory, testSegmentBytes)
				require.NoError(t, err)
				entries := []*raftpb.Entry{makeEntry(1, 1), makeEntry(2, 1), makeEntry(3, 1)}
				entries[2].Data = make([]byte, entryBytes)
				require.NoError(t, log.Append(state, entries[:2]))
				log.CheckSegmentSizes()
				require.False(t, log.IsTruncated())

				require.NoError(t, os.Truncate(log.getSegmentPath(1), keptBytes))
				_, err = log.ReadEntries(1, 1<<20)
				require.ErrorIs(t, err, ErrTruncated)
				require.ErrorIs(t, log.Append(state, entries[2:]), ErrTruncated)
				_, err = log.ReadEntries(1, 1<<20)
				require.ErrorIs(t, err, ErrTruncated)
				require.ErrorIs(t, log.Append(state, nil), ErrTruncated)

				require.NoError(t, log.Rewrite(state, 1, 1, entries[1:]))
				require.NoError(t, log.Append(state, nil))
				require.NoError(t, log.Close())
				log, err = Open(vfs.Default, directory, testSegmentBytes)
				require.NoError(t, err)
				slice, err := log.ReadEntries(2, 1<<20)
				require.NoError(t, err)
				require.Equal(t, State{HardState: state, FirstIndex: 2, LastIndex: 3, LastTerm: 1}, slice.State)
				require.Len(t, slice.Entries, 2)
				require.Equal(t, entries[2].Data, slice.Entries[1].Data)
			})
		}
	}
}

func TestTruncationOfAnEarlierSegmentIsFound(t *testing.T) {
	log, err := Open(vfs.Default, t.TempDir(), 1)
	require.NoError(t, err)
	defer log.Close()
	for index := range uint64(2) {
		require.NoError(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{makeEntry(index+1, 1)}))
	}
	require.NoError(t, os.Truncate(log.getSegmentPath(1), 0))
	log.CheckSegmentSizes()
	require.ErrorIs(t, log.Append(HardState{Term: 1}, nil), ErrTruncated)
}

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// decodeCounter is a state machine that only counts the entries that it decodes.
type decodeCounter struct {
	StateMachine
	entryCount int
}

func (c *decodeCounter) DecodeCommands(Entry) DecodedCommands {
	c.entryCount++
	return nil
}

func newDecodingApplier() (*applier, *decodeCounter) {
	counter := new(decodeCounter)
	a := &applier{stateMachine: counter}
	a.upcoming.reset(0)
	return a, counter
}

func newCommandEntry(index, term uint64, command string, commandCount int) *raftpb.Entry {
	var data []byte
	for range commandCount {
		data = appendCommand(data, []byte(command))
	}
	return &raftpb.Entry{Index: &index, Term: &term, Data: finishEntry(data, 0, 0, 0)}
}

func TestEntryIsDecodedOnceUnlessItIsOverwritten(t *testing.T) {
	a, counter := newDecodingApplier()
	kept := newCommandEntry(1, 1, "kept", 1)
	a.prefetchEntries([]*raftpb.Entry{kept, newCommandEntry(2, 1, "overwritten", 1)})
	entries, err := a.takeEntries([]*raftpb.Entry{kept, newCommandEntry(2, 2, "replacement", 1)})
	require.NoError(t, err)
	require.Equal(t, "kept replacement", string(entries[0].Commands[0])+" "+string(entries[1].Commands[0]))
	require.Equal(t, 3, counter.entryCount)
	require.Zero(t, a.upcoming.commandCount)
}

func TestUpcomingCommandsAreBounded(t *testing.T) {
	a, _ := newDecodingApplier()
	for index := range uint64(4) {
		a.prefetchEntries([]*raftpb.Entry{newCommandEntry(index+1, 1, "", maxUpcomingCommandCount/2)})
	}
	require.Equal(t, maxUpcomingCommandCount, a.upcoming.commandCount)
}

package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (f *fixture) hasObject(key string) bool {
	_, err := f.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: key})
	return err == nil
}

func TestPrefetchedEntryTakesEffectOnlyIfApplied(t *testing.T) {
	f := newFixture(t, testLimits)
	kept := f.appendEntry(f.newMutationCommand(newPutEmpty("kept")))[0]
	f.Prefetch(kept)
	f.Prefetch(f.appendEntry(f.newMutationCommand(newPutEmpty("overwritten")))[0])
	require.False(t, f.hasObject("kept"))

	f.log, f.term = f.log[:len(f.log)-1], f.term+1
	f.applyEntries([]consensus.Entry{kept, f.appendEntry(f.newMutationCommand(newPutEmpty("replacement")))[0]})
	require.True(t, f.hasObject("kept"))
	require.True(t, f.hasObject("replacement"))
	require.False(t, f.hasObject("overwritten"))
	require.Zero(t, f.current.Load().upcoming.commandCount)
}

func TestPrefetchedCommandsAreBounded(t *testing.T) {
	f := newFixture(t, testLimits)
	commands := make([][]byte, maxUpcomingCommandCount/2)
	for offset := range uint64(4) {
		f.Prefetch(consensus.Entry{Index: 2 + offset, Term: f.term, Commands: commands})
	}
	require.Equal(t, maxUpcomingCommandCount, f.current.Load().upcoming.commandCount)
}

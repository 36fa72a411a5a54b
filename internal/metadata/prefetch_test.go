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
	kept.Decoded = f.DecodeCommands(kept)
	f.DecodeCommands(f.appendEntry(f.newMutationCommand(newPutEmpty("overwritten")))[0])
	require.False(t, f.hasObject("kept"))

	f.log, f.term = f.log[:len(f.log)-1], f.term+1
	f.applyEntries([]consensus.Entry{kept, f.appendEntry(f.newMutationCommand(newPutEmpty("replacement")))[0]})
	require.True(t, f.hasObject("kept"))
	require.True(t, f.hasObject("replacement"))
	require.False(t, f.hasObject("overwritten"))
}

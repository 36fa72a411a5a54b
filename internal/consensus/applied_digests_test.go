package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

func TestAppliedDigestsContradictOnlyRetainedEntriesOfTheSameTerm(t *testing.T) {
	const firstIndex, lastIndex, trimmedIndex = 10, 4 * digestsPerBlock, 2 * digestsPerBlock
	getTerm := func(index uint64) uint64 { return index/1500 + 1 }
	var digests appliedDigests
	for index := uint64(firstIndex); index <= lastIndex; index++ {
		digests.addDigest(&consensuspb.EntryDigest{Term: getTerm(index), Index: index, Checksum: index})
	}
	requireRetainedFrom := func(retainedIndex uint64) {
		for index := range uint64(lastIndex + 2) {
			isContradicted := func(term, checksum uint64) bool {
				return digests.contradictsDigest(&consensuspb.EntryDigest{Term: term, Index: index, Checksum: checksum})
			}
			require.Equal(t, retainedIndex <= index && index <= lastIndex, isContradicted(getTerm(index), index+1), index)
			require.False(t, isContradicted(getTerm(index), index), index)
			require.False(t, isContradicted(getTerm(index)+1, index+1), index)
		}
		require.False(t, digests.contradictsDigest(nil))
	}
	digests.trimDigests(compactedDigestCount)
	requireRetainedFrom(firstIndex)
	digests.trimDigests(compactedDigestCount + trimmedIndex)
	requireRetainedFrom(trimmedIndex)
	digests.removeAllDigests()
	requireRetainedFrom(lastIndex + 1)
}

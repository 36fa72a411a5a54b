package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

func TestLongestLogCountsOnlyWithTheWitnessesOfItsTerm(t *testing.T) {
	logs := &roundResult{leader: &consensuspb.MemberState{Term: 3}, readIndex: 100, isLeaderless: true}
	continueWith := func(term, index uint64) *roundResult {
		position := &consensuspb.LogPosition{Term: term, Index: index}
		return logs.continueWithWitnesses(&consensuspb.WitnessedPosition{Position: position})
	}
	require.Nil(t, logs.continueWithWitnesses(nil))
	require.Nil(t, continueWith(4, 90))
	require.EqualValues(t, 100, continueWith(3, 90).readIndex)
	require.EqualValues(t, 110, continueWith(3, 110).readIndex)
}

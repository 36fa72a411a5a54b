package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnanimousIndexCountsTheVotersOfEveryActiveConfiguration(t *testing.T) {
	gate := commitGate{durableIndexes: map[uint64]uint64{getMemberID("a"): 9, getMemberID("b"): 8, getMemberID("c"): 5}}
	twoVoters, threeVoters := []string{"a", "b"}, []string{"a", "b", "c"}
	require.EqualValues(t, 8, gate.getUnanimousIndex(configurations{{Voters: twoVoters}}, nil))
	require.EqualValues(t, 5, gate.getUnanimousIndex(configurations{{Voters: twoVoters}, {Voters: threeVoters}}, nil),
		"an unapplied addition")
	require.EqualValues(t, 5, gate.getUnanimousIndex(configurations{{Voters: threeVoters}, {Voters: twoVoters}}, nil),
		"an unapplied removal")
}

package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

func TestLongestLogNeedsAMajorityInTheLeadersTermAndConfiguration(t *testing.T) {
	type state = consensuspb.MemberState
	newState := func(memberID, lastIndex uint64) *state {
		return &state{
			MemberId: memberID, Term: 7, LastTerm: 7, LastIndex: lastIndex, ConfigurationIndex: 40,
			Mark: &consensuspb.AppliedMark{Term: 7, TermId: 11},
		}
	}
	for name, testCase := range map[string]struct {
		change   func(leader, follower *state)
		expected uint64
	}{
		"majority":                  {func(_, _ *state) {}, 102},
		"candidate":                 {func(_, follower *state) { follower.Term = 8 }, 102},
		"entry of a later term":     {func(_, follower *state) { follower.LastTerm = 8 }, 0},
		"other history":             {func(_, follower *state) { follower.Mark.TermId = 13 }, 0},
		"other configuration":       {func(_, follower *state) { follower.ConfigurationIndex = 99 }, 0},
		"learner":                   {func(_, follower *state) { follower.MemberId = 4 }, 0},
		"repeated reply":            {func(_, follower *state) { follower.MemberId = 2 }, 0},
		"follower without a log":    {func(_, follower *state) { follower.LastIndex, follower.LastTerm = 0, 0 }, 0},
		"leader without a log":      {func(leader, _ *state) { leader.LastIndex, leader.LastTerm = 0, 0 }, 0},
		"leader without a mark":     {func(leader, _ *state) { leader.Mark = nil }, 0},
		"leader with an older mark": {func(leader, _ *state) { leader.Mark.Term = 6 }, 0},
	} {
		leader, follower := newState(1, 90), newState(3, 100)
		leader.VoterIds = []uint64{1, 2, 3}
		testCase.change(leader, follower)
		require.Equal(t, testCase.expected, FindLongestLog(leader, []*state{follower, newState(2, 102)}), name)
	}
}

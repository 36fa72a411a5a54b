package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

func TestOnlyFollowerWithTheLeadersTermIDConfirmsIt(t *testing.T) {
	leader := &consensuspb.MemberState{
		MemberId: 1, Term: 9, CommitIndex: 100, VoterIds: []uint64{1, 2, 3},
		Mark: &consensuspb.AppliedMark{Term: 9, TermId: 11, Index: 100},
	}
	for name, test := range map[string]struct {
		mark        *consensuspb.AppliedMark
		isConfirmed bool
	}{
		"equal term ID":            {&consensuspb.AppliedMark{Term: 9, TermId: 11, Index: 90}, true},
		"earlier release":          {nil, true},
		"other ID of equal term":   {&consensuspb.AppliedMark{Term: 9, TermId: 12, Index: 90}, false},
		"other ID of earlier term": {&consensuspb.AppliedMark{Term: 4, TermId: 12, Index: 90}, false},
		"other ID of ended term":   {&consensuspb.AppliedMark{TermId: 12, Index: 90}, false},
	} {
		states := []*consensuspb.MemberState{leader, {MemberId: 2, Term: 9, Mark: test.mark}}
		require.Equal(t, test.isConfirmed, FindConfirmedLeader(states) != nil, name)
	}
}

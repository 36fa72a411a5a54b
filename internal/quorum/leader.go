package quorum

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// FindConfirmedLeader returns the state whose commit index states prove to be a read index, or nil if more of them are
// needed. Only a leader that has committed an entry of its term reports voters, so no other state can have a majority.
func FindConfirmedLeader(states []*consensuspb.MemberState) *consensuspb.MemberState {
	for _, leader := range states {
		isInLeaderTerm := func(voterID uint64) bool {
			return slices.ContainsFunc(states, func(state *consensuspb.MemberState) bool {
				return state.MemberId == voterID && state.Term == leader.Term && hasEqualTermID(state, leader)
			})
		}
		if HoldsForMajority(leader.VoterIds, isInLeaderTerm) {
			return leader
		}
	}
	return nil
}

// hasEqualTermID also holds if either state has no mark. A member adopts the term of a leader with another history as
// long as it cannot compare their marks, so only the ID proves that it follows this one (R20).
func hasEqualTermID(state, leader *consensuspb.MemberState) bool {
	return state.Mark == nil || leader.Mark == nil || state.Mark.TermId == leader.Mark.TermId
}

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

// FindLongestLog returns a read index in the term of leader, which an earlier round has confirmed, or 0 if more states
// are needed (R8, spec/leaderless). Each committed entry is in one log of any majority of the voters. If a majority's
// logs end in the leader's term and configuration, the longest therefore holds all entries committed before the round.
// It may hold uncommitted ones too.
func FindLongestLog(leader *consensuspb.MemberState, states []*consensuspb.MemberState) (lastIndex uint64) {
	termID := leader.GetMark().GetTermId()
	if termID == 0 || leader.Mark.Term != leader.Term || leader.LastIndex == 0 {
		return 0
	}
	addLog := func(voterID uint64) bool {
		index := slices.IndexFunc(states, func(state *consensuspb.MemberState) bool {
			return state.MemberId == voterID && state.LastTerm == leader.Term && state.Mark.GetTermId() == termID &&
				state.ConfigurationIndex == leader.ConfigurationIndex
		})
		if index >= 0 {
			lastIndex = max(lastIndex, states[index].LastIndex)
		}
		return index >= 0
	}
	if !HoldsForMajority(leader.VoterIds, addLog) {
		return 0
	}
	return lastIndex
}

// hasEqualTermID also holds if either state has no mark. A member adopts the term of a leader with another history as
// long as it cannot compare their marks, so only the ID proves that it follows this one (R20).
func hasEqualTermID(state, leader *consensuspb.MemberState) bool {
	return state.Mark == nil || leader.Mark == nil || state.Mark.TermId == leader.Mark.TermId
}

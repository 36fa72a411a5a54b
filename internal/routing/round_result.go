package routing

import (
	"time"

	"github.com/zalvora/zalstore/internal/base/faulthook"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

// roundResult is the position through which a row must be valid (R8). It is immutable, and its methods accept nil.
type roundResult struct {
	clusterID protocol.ClusterID
	// leader is the reply of the last confirmed leader, to a round that began at startTime.
	leader    *consensuspb.MemberState
	startTime time.Time
	readIndex uint64
	// isLeaderless means that readIndex is the end of a majority's longest log, instead of the leader's commit index.
	isLeaderless bool
}

func newLeaderResult(round *Round, leader *consensuspb.MemberState) *roundResult {
	return &roundResult{
		clusterID: round.clusterID, leader: leader, startTime: round.startTime, readIndex: leader.CommitIndex,
	}
}

// canBeContinuedBy reports whether round may end without the leader of r. The time limit serves only R5: an entry that
// the majority lacks may commit later, and no read may deny it once it is overdue.
func (r *roundResult) canBeContinuedBy(round *Round) bool {
	return r != nil && r.clusterID == round.clusterID &&
		round.startTime.Sub(r.startTime) < time.Duration(r.leader.OverdueInMs)*time.Millisecond
}

// continueWithLogs returns the result of a later round with states, or nil if they do not suffice.
func (r *roundResult) continueWithLogs(states []*consensuspb.MemberState) *roundResult {
	if r == nil {
		return nil
	}
	lastIndex := quorum.FindLongestLog(r.leader, states)
	if lastIndex == 0 {
		return nil
	}
	continued := *r
	continued.readIndex, continued.isLeaderless = lastIndex, true
	return &continued
}

// continueWithWitnesses raises the result of continueWithLogs to the witnesses' position, which covers what a follower
// has lost in a revert of its memory. It returns nil if witnessed is nil or has a later term.
func (r *roundResult) continueWithWitnesses(witnessed *consensuspb.WitnessedPosition) *roundResult {
	position := witnessed.GetPosition()
	if witnessed == nil || position.GetTerm() > r.leader.Term {
		return nil
	}
	continued := *r
	continued.readIndex = max(r.readIndex, position.GetIndex())
	if faulthook.IsPlanted(faulthook.GetFromShortLog) {
		continued.readIndex = 0
	}
	return &continued
}

// isReachedBy reports whether row, which no coordinator has confirmed, reflects the log through the read index.
func (r *roundResult) isReachedBy(row *protocol.LookupResponse) bool {
	if r == nil || row.ClusterId != r.clusterID || row.ValidTerm != r.leader.Term || row.ValidIndex < r.readIndex {
		return false
	}
	if r.isLeaderless {
		return row.ValidTermId == r.leader.Mark.TermId
	}
	mark := consensuspb.AppliedMark{Term: row.ValidTerm, TermId: row.ValidTermId}
	return !mark.ConflictsWith(r.leader.Mark)
}

// isAheadOf reports whether row, which may be nil, is unconfirmed and from a lagging log. The log of a later term may
// be shorter, because an election can discard the end of the longest log.
func (r *roundResult) isAheadOf(row *protocol.LookupResponse) bool {
	return r != nil && 0 < row.GetValidIndex() && row.ValidIndex < r.readIndex && row.ValidTerm <= r.leader.Term
}

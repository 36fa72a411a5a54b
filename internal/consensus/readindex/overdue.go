package readindex

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// A deadline and a deletion grace count from the log time of an entry's proposal (R5), and an entry that a majority
// holds cannot be withdrawn. If it commits much later, no read in between may have shown that it had not taken effect.
// The reads that an overdue entry can change therefore fail, and all others continue.

var errOverdue = fmt.Errorf("%w: the answer depends on a write that the leader cannot commit", ErrUnavailable)

// ScopeLister returns the scopes that the entries after the committed ones, up to the one at last, can change. It
// returns false if the member's log does not hold that entry yet.
type ScopeLister = func(last *consensuspb.LogPosition) (scopes map[Scope]bool, ok bool)

// uncommittedEntries describes the leader's proposals. It has one writer.
type uncommittedEntries struct {
	lastIndex atomic.Uint64
	// overdueTime is when the oldest of them becomes overdue, since Service.startTime.
	overdueTime atomic.Int64
}

// PublishUncommitted states that the leader's proposals end at lastIndex, and when the oldest uncommitted one was
// proposed. It follows the PublishState of the commit index, and precedes the sending of the entries.
func (s *Service) PublishUncommitted(lastIndex uint64, proposalTime time.Time) {
	s.uncommitted.overdueTime.Store(int64(proposalTime.Sub(s.startTime) + protocol.OverdueEntryTimeout))
	s.uncommitted.lastIndex.Store(lastIndex)
}

// getState returns a copy of the member's share of a round, or nil. It reads the clock itself, because the Raft loop
// may have been paused.
func (s *Service) getState() *consensuspb.MemberState {
	lastIndex, overdueTime := s.uncommitted.lastIndex.Load(), time.Duration(s.uncommitted.overdueTime.Load())
	state := s.state.Load().CloneVT()
	if len(state.GetVoterIds()) == 0 {
		return state
	}
	remainingTime := protocol.OverdueEntryTimeout
	if lastIndex > state.CommitIndex {
		remainingTime = overdueTime - time.Since(s.startTime)
	}
	if remainingTime < 0 {
		state.OverdueIndex = lastIndex
	} else {
		state.OverdueInMs = uint32(remainingTime.Milliseconds())
	}
	return state
}

// overdueWrites caches what the entries up to last can change. The leader proposes nothing while they are overdue.
type overdueWrites struct {
	last   *consensuspb.LogPosition
	scopes map[Scope]bool
}

// removeOverdueReads fails those of reads that the overdue entries of leader can change, and returns the others.
func (r *Rounds) removeOverdueReads(reads []read, leader *consensuspb.MemberState) []read {
	last, isKnown := &consensuspb.LogPosition{Term: leader.Term, Index: leader.OverdueIndex}, true
	if r.overdue.last.Compare(last) != 0 {
		var scopes map[Scope]bool
		if scopes, isKnown = r.listUncommittedScopes(last); isKnown {
			r.overdue = overdueWrites{last, scopes}
		}
	}
	return slices.DeleteFunc(reads, func(waiting read) bool {
		canChange := !isKnown || waiting.scope == WholeState || r.overdue.scopes[WholeState] ||
			r.overdue.scopes[waiting.scope]
		if canChange {
			waiting.callback(errOverdue)
		}
		return canChange
	})
}

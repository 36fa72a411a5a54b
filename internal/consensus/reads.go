package consensus

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/base/faulthook"
	"github.com/zalvora/zalstore/internal/consensus/readindex"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// After maxLeaderlessTicks without a leader, no client's round can confirm a row any more (R5).
const maxLeaderlessTicks = int(protocol.OverdueEntryTimeout / tickInterval)

// StartRead calls callback with nil once scope reflects everything that was committed before the call (R8), or within
// a bounded time with an error that wraps ErrUnavailable or ErrOverloaded. callback runs within StartRead or in the
// Raft loop, so it must return at once and leave the read itself to another goroutine.
func (n *Node) StartRead(scope Scope, callback func(error)) {
	if faulthook.IsPlanted(faulthook.LookupWithoutReadIndex) {
		callback(nil)
		return
	}
	switch wasEmpty, err := n.reads.AddRead(scope, callback); {
	case wasEmpty:
		n.wakeup.Notify()
	case errors.Is(err, readindex.ErrQueueFull):
		callback(ErrOverloaded)
	case err != nil:
		callback(err)
	}
}

// WaitForRead is StartRead of WholeState that waits for the result or for ctx.
func (n *Node) WaitForRead(ctx context.Context) error {
	result := make(chan error, 1)
	n.StartRead(WholeState, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetValidPosition returns an entry, possibly uncommitted, such that a later read of scope reflects the log up to it.
// The read is linearizable only if its receiver checks that against a round of its own (R8). If the result is nil, the
// read needs StartRead.
func (n *Node) GetValidPosition(scope Scope) *consensuspb.LogPosition {
	return n.reads.GetValidPosition(scope)
}

// addReceivedWrites decodes the entries that extend the log or replace its suffix, and publishes what they can change.
func (r *raftLoop) addReceivedWrites(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	r.node.applier.prefetchEntries(entries)
	// Visiting the commands would delay their replication, for a leader that gets next to no lookups.
	isSpared := r.leader != nil && r.leader.countCurrentFollowers() >= protocol.MinReadingFollowerCount
	var index uint64
	addWrite := func(scope Scope) { r.reads.AddReceivedWrite(index, scope) }
	for _, logEntry := range entries {
		if index = logEntry.GetIndex(); isSpared {
			addWrite(WholeState)
		} else {
			r.visitUncommittedScopes(logEntry, addWrite)
		}
	}
	r.reads.SetLastReceived(&consensuspb.LogPosition{Term: r.state.lastTerm, Index: r.state.lastIndex})
}

// countCurrentFollowers returns the number of other members that hold every applied entry, and so can serve lookups.
func (l *leaderState) countCurrentFollowers() (count int) {
	for memberID, durableIndex := range l.gate.durableIndexes {
		if memberID != l.id && durableIndex >= l.appliedIndex {
			count++
		}
	}
	return count
}

func (r *raftLoop) visitUncommittedScopes(logEntry *raftpb.Entry, visit func(Scope)) {
	if !hasCommands(logEntry) {
		return
	}
	if entry, ok := r.node.applier.upcoming.peek(logEntry.GetIndex(), logEntry.GetTerm()); ok {
		entry.Decoded.VisitWriteScopes(visit)
	} else {
		visit(WholeState)
	}
}

// publishMemberState must precede every message and every Apply that depends on the term, the commit index or the end
// of the log.
func (r *raftLoop) publishMemberState() {
	state := &consensuspb.MemberState{MemberId: r.id, Term: r.state.term}
	if r.leader != nil && r.commitIndex >= r.leader.termStartIndex {
		state.CommitIndex, state.VoterIds = r.commitIndex, getMemberIDs(r.configurations.getApplied().Voters)
	}
	// After a rollback, the log may be a part of what the member has acknowledged in its last term (R20).
	if r.state.lastTerm == r.followedTerm && len(r.configurations) == 1 {
		state.LastIndex, state.LastTerm = r.state.lastIndex, r.state.lastTerm
		state.ConfigurationIndex = r.configurations.getApplied().Index
	}
	r.node.reads.PublishState(state)
}

func (r *raftLoop) advanceReads() {
	if r.election.isLeaderSilent() {
		r.reads.RefuseWithoutLeader(r.election.silentTicks < maxLeaderlessTicks)
	} else if r.reads.StartRound() && (r.leader == nil || r.isEstablishedLeader()) {
		r.sendReadRound()
	}
}

func (r *raftLoop) sendReadRound() {
	ownAddress, leaderAddress := r.node.config.Address, r.state.leaderAddress
	// A follower of 3 voters forms a majority with the leader, so it does not ask the third.
	needsOnlyLeader := r.configurations.holdsForVoterMajorities(func(address string) bool {
		return address == ownAddress || address == leaderAddress
	})
	r.reads.SendRound(r.node.membership.Load().activeAddresses, func(address string) bool {
		return address == leaderAddress || !needsOnlyLeader && !r.configurations.isNonVoting(address)
	})
}

// addUnappliedWrites tells the reads what the committed entries that follow those of its last call can change.
func (r *raftLoop) addUnappliedWrites(entries []Entry) {
	var index uint64
	addWrite := func(scope Scope) { r.reads.AddWrite(index, scope) }
	for _, entry := range entries {
		if index = entry.Index; entry.Decoded != nil {
			entry.Decoded.VisitWriteScopes(addWrite)
		}
	}
	r.reads.SetCommittedIndex(index)
}

// publishUncommitted leaves the last values in place once all proposals have committed, when they have no effect.
func (l *leaderState) publishUncommitted() {
	if count := len(l.proposed); count > 0 {
		l.node.reads.PublishUncommitted(l.proposed[count-1].index, l.proposed[0].time)
	}
}

// PreparingStateMachine is a StateMachine in which a later leader can finish a write that a command has prepared. That
// leader resumes at the last entry's log time, so such a write is overdue whenever an entry is (R5).
type PreparingStateMachine interface {
	// VisitPreparedScopes calls visit with the scope of each write that the state or unappliedCommands have prepared.
	// It is concurrent with Apply, and must not wait for I/O.
	VisitPreparedScopes(unappliedCommands [][]byte, visit func(Scope))
}

// listUncommittedScopes is a readindex.ScopeLister.
func (r *raftLoop) listUncommittedScopes(last *consensuspb.LogPosition) (map[Scope]bool, bool) {
	if term, err := r.tail.Term(last.Index); err != nil || term != last.Term {
		return nil, false
	}
	scopes := map[Scope]bool{}
	addScope := func(scope Scope) { scopes[scope] = true }
	var unappliedCommands [][]byte
	for _, logEntry := range r.tail.entries[:last.Index-r.tail.baseIndex] {
		if logEntry.GetIndex() > r.reads.GetCommittedIndex() {
			r.visitUncommittedScopes(logEntry, addScope)
		}
		var entry Entry
		if logEntry.GetIndex() > r.appliedIndex && hasCommands(logEntry) && decodeCommands(&entry, logEntry.Data) == nil {
			unappliedCommands = append(unappliedCommands, entry.Commands...)
		}
	}
	if machine, ok := r.node.config.StateMachine.(PreparingStateMachine); ok {
		machine.VisitPreparedScopes(unappliedCommands, addScope)
	}
	return scopes, true
}

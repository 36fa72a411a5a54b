package consensus

import (
	"slices"
	"sort"
)

// raftState is what a running Raft loop publishes before it sends the messages that depend on it.
type raftState struct {
	term uint64
	// lastIndex and lastTerm include unsynced entries.
	lastIndex, lastTerm uint64
	leaderAddress       string
	isLeader            bool
	// commitBound is the commit index, or the end of the log at the start of the Raft loop if that is higher.
	commitBound uint64
}

// membership is the published view of the active configurations.
type membership struct {
	configurations configurations
	members        []Member
	witnesses      []Witness
	// activeAddresses also holds the members of configurations that have not been applied.
	activeAddresses []string
}

// publishMembership has addProgress, unless it is nil, fill in the fields that only the leader reports.
func (n *Node) publishMembership(active configurations, addProgress func(*Member)) {
	published := &membership{configurations: active, activeAddresses: active.listMembers()}
	applied := active.getApplied()
	for _, address := range active[:1].listMembers() {
		member := Member{
			Address: address, IsLearner: slices.Contains(applied.Learners, address),
			IsNonVoting: slices.Contains(applied.NonVoting, address),
		}
		if addProgress != nil {
			addProgress(&member)
		}
		published.members = append(published.members, member)
	}
	for _, witness := range applied.Witnesses {
		published.witnesses = append(published.witnesses, Witness{VolumeID: witness.VolumeId, Address: witness.Address})
	}
	n.membership.Store(published)
	n.restrictWaiver(published.activeAddresses)
}

// GetStatus returns the node's state without locking or allocating.
func (n *Node) GetStatus() Status {
	applied, membership := n.applier.getState(), n.membership.Load()
	status := Status{
		ClusterID: n.getClusterID(), Term: applied.term, LogTime: applied.logTime, AppliedIndex: applied.index,
		Members: membership.members, Witnesses: membership.witnesses, InitialMembers: n.cluster.Load().InitialMembers,
		ClusterVersion: max(applied.version, n.cluster.Load().InitialClusterVersion),
	}
	if state := n.raftState.Load(); state != nil {
		status.Term, status.LeaderAddress = state.term, state.leaderAddress
		clock, published := n.applier.clock.Load(), n.leaderTime.Load()
		if state.isLeader && clock != nil && clock.term == state.term && published != nil && published.term == state.term {
			status.IsLeader, status.IsDateUncertain = true, !published.verdict.IsCertain
			status.LogTime = clock.startLogTime + published.elapsed.GetMillis(n.getMonotonicMillis())
		}
	}
	return status
}

// FindPrecedingTerm returns the last term before term that has an entry in the log, or term-1 if the log no longer
// shows that. ok is false unless the applied entry has term.
func (n *Node) FindPrecedingTerm(term uint64) (precedingTerm uint64, ok bool) {
	applied := n.applier.getState()
	if term == 0 || applied.term != term {
		return 0, false
	}
	firstIndex := uint64(sort.Search(int(applied.index), func(index int) bool {
		entryTerm, _ := n.log.GetTerm(uint64(index))
		return entryTerm >= term
	}))
	if entryTerm, isKnown := n.log.GetTerm(firstIndex - 1); isKnown && n.log.HasEntry(firstIndex, term) {
		return entryTerm, true
	}
	return term - 1, true
}

package consensus

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/protocol/loghistory"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// MarkingStateMachine is a StateMachine that distinguishes histories with equal terms and indexes, which a rollback of
// most members creates (R20). Of two members, the one with the higher applied index can compare their marks. The
// methods are concurrent with Apply, and must not wait for I/O.
type MarkingStateMachine interface {
	// GetAppliedMark returns the mark of the applied state, which must not be modified, or nil if it has none.
	GetAppliedMark() *consensuspb.AppliedMark
	// ContradictsMark reports whether the applied state proves that mark belongs to another history.
	ContradictsMark(mark *consensuspb.AppliedMark) bool
}

func (n *Node) getMark() *consensuspb.AppliedMark {
	if machine, ok := n.config.StateMachine.(MarkingStateMachine); ok {
		return machine.GetAppliedMark()
	}
	return nil
}

func (n *Node) contradictsMark(mark *consensuspb.AppliedMark) bool {
	machine, ok := n.config.StateMachine.(MarkingStateMachine)
	return ok && mark != nil && machine.ContradictsMark(mark)
}

// isMarkAhead reports whether mark, which may be nil, is of term and follows a log that ends at lastIndex.
func isMarkAhead(mark *consensuspb.AppliedMark, term, lastIndex uint64) bool {
	history := loghistory.History{Last: loghistory.Entry{Index: lastIndex, Term: term}}
	return loghistory.Compare(history, mark.ToEntry()) == loghistory.Ahead
}

// isFromOtherHistory takes the reply, or nil, to a request that had this node's mark.
func (n *Node) isFromOtherHistory(report *consensuspb.Report) bool {
	return report.GetCluster().GetClusterId() == n.getClusterID() &&
		(report.GetHasDiverged() || n.contradictsMark(report.GetMark()) || n.contradictsDigest(report.GetLastEntry()))
}

// checkMajorityHistory returns a permanent error if most voters have another history. mark is this node's, from before
// it requested the reports. The node does not rebuild, because it may hold the only copy of its history.
func (n *Node) checkMajorityHistory(active configurations, mark *consensuspb.AppliedMark, received reports) error {
	lacksMark := func(report *consensuspb.Report) bool {
		return report.GetCluster().GetClusterId() == n.getClusterID() &&
			isMarkAhead(mark, report.GetLast().GetTerm(), report.GetLast().GetIndex())
	}
	// A leader that was reverted with its memory keeps the ID of its term, but lacks entries of that term.
	hasRevertedLeader := slices.ContainsFunc(slices.Collect(maps.Values(received)), func(report *consensuspb.Report) bool {
		return report.IsLeader && report.Term == mark.GetTerm() && lacksMark(report)
	})
	if !active.holdsForVoterMajorities(func(address string) bool {
		return n.isFromOtherHistory(received[address]) || hasRevertedLeader && lacksMark(received[address])
	}) {
		return nil
	}
	return newRollbackError(fmt.Sprintf("most voters have another history than this coordinator, which has applied %s",
		n.applier.getState().getPosition().Describe()))
}

// checkStateIsReplaceable fails if a member has another history than the applied state, which may be the only copy of
// its own. The source of a checkpoint may lack the digest to tell.
func (j *joiner) checkStateIsReplaceable(ctx context.Context) error {
	if j.applier.getState().index == 0 || j.MayHaveForked() {
		return nil
	}
	active := j.membership.Load().configurations
	received, _ := j.requestReports(ctx, active.listMembers(), 0, quorum.QueryTimeout, nil)
	clearForkedReports(active, received)
	for address, report := range received {
		if j.isFromOtherHistory(report) {
			return newRetryableError("the coordinators %s and %s have different histories after a rollback, so no "+
				"checkpoint replaces the metadata", j.config.Address, address)
		}
	}
	return nil
}

// HasMajorityHistory reports whether most voters answer, and may have this node's history.
func (n *Node) HasMajorityHistory(ctx context.Context) bool {
	active := n.membership.Load().configurations
	received, _ := n.requestReports(ctx, active.listMembers(), 0, quorum.QueryTimeout, nil)
	n.removeForeignReports(received)
	return active.holdsForVoterMajorities(func(address string) bool {
		return address == n.config.Address || received[address] != nil
	})
}

func newRollbackError(evidence string) error {
	return fmt.Errorf("the other coordinators were rolled back: %s; run 'zalstore recover' on its data directory, "+
		"or start it with an empty one", evidence)
}

// admitHistory reports whether the sender of incoming may have this node's history. If either member has found that it
// does not, the node asks the others which history they have.
func (r *raftLoop) admitHistory(incoming incomingMessage) bool {
	senderID, mark := incoming.message.GetFrom(), incoming.mark
	hasDiverged := r.node.contradictsMark(mark) || r.node.contradictsMessage(incoming) ||
		r.leader != nil && isMarkAhead(mark, r.state.term, r.state.lastIndex)
	if !hasDiverged {
		delete(r.divergedMembers, senderID)
	} else if !r.divergedMembers[senderID] {
		r.divergedMembers[senderID] = true
		r.node.config.Logger.Error("ignoring a coordinator that has another history", "address", incoming.sender)
	}
	switch {
	case !hasDiverged && !incoming.hasDiverged:
	case isFromLeader(incoming.message) && r.node.MayHaveForked():
		r.node.noteSender(r.node.getClusterID(), incoming.sender)
		r.stop(newRetryableError("the leader %s has another history", incoming.sender))
		return false
	default:
		r.startHistoryComparison()
	}
	// A message with only the sender's verdict needs a reply, whose mark withdraws a verdict that is outdated.
	return !hasDiverged
}

func (r *raftLoop) startHistoryComparison() {
	if r.isComparingHistories {
		return
	}
	r.isComparingHistories = true
	active, mark := r.configurations, r.node.getMark()
	startTask(r, func() reports {
		received, _ := r.node.requestReports(r.ctx, active.listMembers(), 0, quorum.QueryTimeout, nil)
		return received
	}, func(received reports) error {
		r.isComparingHistories = false
		return r.node.checkMajorityHistory(active, mark, received)
	})
}

// checkSourceHistories fails if two of the reporting members have different histories. A node whose state precedes
// their divergence would otherwise complete a majority for either of them.
func (j *joiner) checkSourceHistories(ctx context.Context, received reports) error {
	var latest *consensuspb.Report
	for _, report := range received {
		if report.Mark.GetIndex() > latest.GetMark().GetIndex() {
			latest = report
		}
	}
	var addresses []string
	for address, report := range received {
		if report.Mark != nil && (report.Mark.TermId != latest.GetMark().GetTermId() ||
			report.LastEntry != nil && !report.LastEntry.EqualVT(latest.GetLastEntry())) {
			addresses = append(addresses, address)
		}
	}
	// The calls are concurrent, because under load latest is the member behind the slowest link.
	start := func(address string, callback func(*consensuspb.Report, *buffer.Buffer, error)) rpc.Call {
		report := received[address]
		request := &consensuspb.ReportRequest{
			ClusterId: j.getClusterID(), Sender: j.config.Address, Mark: report.Mark, LastEntry: report.LastEntry,
		}
		return consensuspb.MethodReport.Start(j.config.Client.GetPeer(latest.GetAddress()), request, nil, callback)
	}
	replies, err := quorum.Gather(ctx, quorum.QueryTimeout, addresses, start, nil)
	for address, reply := range replies {
		if reply.HasDiverged {
			return newRetryableError("the coordinators %s and %s have different histories after a rollback; "+
				"stop the one that is not to be copied", latest.Address, address)
		}
	}
	if len(replies) < len(addresses) {
		return newRetryableError("coordinator %s has not compared the members' histories: %v",
			latest.GetAddress(), cmp.Or(err, context.DeadlineExceeded))
	}
	return nil
}

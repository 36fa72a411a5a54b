package consensus

import (
	"context"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// A log write or an Apply that takes this long is stalled.
	appendStallTicks = ticksPerSecond
	applyStallTicks  = 5 * ticksPerSecond
)

// proposedEntry holds one element per command of an entry that has not committed.
type proposedEntry struct {
	index     uint64
	proposals []Proposal
}

// leaderState belongs to one term.
type leaderState struct {
	termStartIndex uint64
	gate           commitGate
	proposed       []proposedEntry
	tickCount      int
	// contactTicks holds the tickCount at each member's last message.
	contactTicks map[uint64]int
	// supportedVersions holds what each member's last message reported.
	supportedVersions map[uint64]protocol.ClusterVersion
	// probeTriggers holds, until the next tick, the last heartbeat response of each member that is being probed. Raft
	// answers every such response with a full append message, and many arrive at once when a partition ends.
	probeTriggers map[uint64]*raftpb.Message
	// isTransferring holds proposals back, because Raft would drop them.
	isTransferring bool
}

// takeProposals removes and returns the proposals of the entries up to index.
func (l *leaderState) takeProposals(index uint64) []Proposal {
	var proposals []Proposal
	count := 0
	for ; count < len(l.proposed) && l.proposed[count].index <= index; count++ {
		proposals = append(proposals, l.proposed[count].proposals...)
	}
	l.proposed = slices.Delete(l.proposed, 0, count)
	return proposals
}

func (r *replica) beginLeadership() {
	r.leader = &leaderState{
		termStartIndex: r.state.lastIndex, gate: newCommitGate(r.state.lastIndex, r.node.wakeReplica),
		contactTicks: map[uint64]int{}, probeTriggers: map[uint64]*raftpb.Message{},
		supportedVersions: map[uint64]protocol.ClusterVersion{},
	}
	r.node.proposals.reset(r.state.term)
}

func (r *replica) endLeadership() {
	if r.leader == nil {
		return
	}
	r.leader.gate.timer.Stop()
	r.applies.queue = append(r.applies.queue, &applyTask{proposals: r.leader.takeProposals(math.MaxUint64), dropped: r.node.proposals.reset(0)})
	r.leader = nil
	r.publishRoster()
}

// isEstablishedLeader reports whether the replica leads and has applied everything of earlier terms.
func (r *replica) isEstablishedLeader() bool {
	return r.leader != nil && r.appliedIndex >= r.leader.termStartIndex
}

func (r *replica) canPropose() bool {
	return r.isEstablishedLeader() && !r.leader.isTransferring
}

func (r *replica) isStalled() bool {
	return r.appends.busyTicks >= appendStallTicks || r.applies.busyTicks >= applyStallTicks
}

// isResponsive reports whether the leader has recently heard from the member at address.
func (r *replica) isResponsive(address string) bool {
	contactTick, ok := r.leader.contactTicks[getMemberID(address)]
	return address == r.node.config.Address || ok && r.leader.tickCount-contactTick < leaderSilenceTicks
}

// isProbing reports whether the leader has yet to find where a member's log ends.
func (r *replica) isProbing(memberID uint64) (isProbing bool) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || id == memberID && progress.State == tracker.StateProbe
	})
	return isProbing
}

func (r *replica) tickLeader() {
	r.leader.tickCount++
	for _, message := range r.leader.probeTriggers {
		r.step(message)
	}
	clear(r.leader.probeTriggers)
	r.continueTransfer()
	r.publishRoster()
	r.refreshWitnesses()
	r.renewWitnessRegisters()
	r.promoteLearner()
	r.resignIfStalled()
}

// resignIfStalled hands leadership over if the disk has stalled, unless the followers' disks are no faster.
func (r *replica) resignIfStalled() {
	gate := &r.leader.gate
	isMajorityAhead := gate.getMajorityIndex(r.configurations) > gate.durableIndexes[r.id]
	if !r.isStalled() || !isMajorityAhead && r.applies.busyTicks < applyStallTicks {
		return
	}
	successor, ok := r.selectSuccessor()
	if !ok {
		return
	}
	r.node.config.Logger.Warn("resigning because the disk has stalled", "successor", successor)
	r.requestCampaign(getMemberID(successor))
	r.raiseTerm(r.state.term + 1)
}

// callLeader runs action in the Raft loop and returns its error, or ErrNotLeader.
func (n *Node) callLeader(ctx context.Context, action func(*replica) error) error {
	result := make(chan error, 1)
	guarded := func(r *replica) {
		if r.isEstablishedLeader() {
			result <- action(r)
		} else {
			result <- ErrNotLeader
		}
	}
	for n.GetStatus().IsLeader {
		select {
		case n.actions <- guarded:
			return <-result
		case <-time.After(tickInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return ErrNotLeader
}

package consensus

import (
	"context"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/zalvora/zalstore/internal/consensus/clocks"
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
	time      time.Time
	proposals []Proposal
}

// leaderState is what a Raft loop has and does only while it leads one term.
type leaderState struct {
	*raftLoop
	termStartIndex uint64
	gate           commitGate
	proposed       []proposedEntry
	pacer          entryPacer
	tickCount      int
	voterClocks    *clocks.Leader
	time           leaderTime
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

func (r *raftLoop) beginLeadership() {
	r.leader = &leaderState{
		raftLoop: r, termStartIndex: r.state.lastIndex, gate: newCommitGate(r.state.lastIndex, r.node.wakeup.Notify),
		contactTicks: map[uint64]int{}, probeTriggers: map[uint64]*raftpb.Message{},
		supportedVersions: map[uint64]protocol.ClusterVersion{},
	}
	r.leader.startClocks()
	r.node.proposals.reset(r.state.term)
	r.node.reads.PublishUncommitted(0, time.Now())
	r.publishMembership()
}

func (r *raftLoop) endLeadership() {
	if r.leader == nil {
		return
	}
	r.leader.gate.timer.Stop()
	r.applies.queue = append(r.applies.queue, &applyTask{
		proposals: r.leader.takeProposals(math.MaxUint64), dropped: r.node.proposals.reset(0),
	})
	r.leader = nil
	r.node.leaderTime.Store(nil)
	r.publishMembership()
}

// isEstablishedLeader reports whether the Raft loop leads and has applied everything of earlier terms.
func (r *raftLoop) isEstablishedLeader() bool {
	return r.leader != nil && r.appliedIndex >= r.leader.termStartIndex
}

// isCurrent reports whether the Raft loop still leads the term of l, which a task that l started can outlast.
func (l *leaderState) isCurrent() bool {
	return l.leader == l
}

func (l *leaderState) canPropose() bool {
	return l.isCurrent() && l.isEstablishedLeader() && !l.isTransferring
}

func (r *raftLoop) isStalled() bool {
	return r.appends.busyTicks >= appendStallTicks || r.applies.busyTicks >= applyStallTicks
}

// isResponsive reports whether the leader has recently heard from the member at address.
func (l *leaderState) isResponsive(address string) bool {
	contactTick, ok := l.contactTicks[getMemberID(address)]
	return address == l.node.config.Address || ok && l.tickCount-contactTick < leaderSilenceTicks
}

// isProbing reports whether the leader has yet to find where a member's log ends.
func (l *leaderState) isProbing(memberID uint64) (isProbing bool) {
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || id == memberID && progress.State == tracker.StateProbe
	})
	return isProbing
}

func (l *leaderState) tick() {
	l.tickCount++
	for _, message := range l.probeTriggers {
		l.step(message)
	}
	clear(l.probeTriggers)
	l.continueTransfer()
	l.publishMembership()
	l.updateTime()
	l.refreshWitnesses()
	l.renewWitnessRegisters()
	l.promoteLearner()
	l.transferIfDiskStalled()
}

// transferIfDiskStalled transfers leadership if the disk has stalled, unless the followers' disks are no faster.
func (l *leaderState) transferIfDiskStalled() {
	gate := &l.gate
	isMajorityAhead := gate.getMajorityIndex(l.configurations) > gate.durableIndexes[l.id]
	if !l.isStalled() || !isMajorityAhead && l.applies.busyTicks < applyStallTicks {
		return
	}
	successor, ok := l.selectSuccessor()
	if !ok {
		return
	}
	l.node.config.Logger.Warn("resigning because the disk has stalled", "successor", successor)
	l.requestCampaign(getMemberID(successor))
	l.raiseTerm(l.state.term + 1)
}

// callLeader runs action in the Raft loop and returns its error, or ErrNotLeader.
func (n *Node) callLeader(ctx context.Context, action func(*leaderState) error) error {
	result := make(chan error, 1)
	guarded := func(r *raftLoop) {
		if r.isEstablishedLeader() {
			result <- action(r.leader)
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

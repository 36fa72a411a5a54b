package consensus

import (
	"cmp"
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus/clocks"
	"github.com/zalvora/zalstore/internal/consensus/readindex"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Timeouts count ticks. A ticker drops the ticks that a starved or paused process misses, so the process does not
// mistake its own delay for the silence of others.
const (
	tickInterval   = protocol.RaftTickInterval
	ticksPerSecond = int(time.Second / tickInterval)
	heartbeatTicks = int(protocol.RaftHeartbeatInterval / tickInterval)
	// checkQuorumTicks is the election timeout of etcd/raft, which also limits a leadership transfer. electionTimer
	// starts elections sooner.
	checkQuorumTicks = int(protocol.CheckQuorumTimeout / tickInterval)
)

const (
	maxMessageBytes     = 256 << 10
	maxInflightMessages = 1024
	maxInflightBytes    = 8 << 20
	maxApplyingBytes    = 4 << 20
	// maxBacklogBytes bounds the entries in memory beyond the retained tail.
	maxBacklogBytes = 32 << 20
)

// raftLoop is a node's participation in Raft, from a join until it stops or must catch up again. One goroutine owns
// all its state and never waits for the disk or the network.
type raftLoop struct {
	node *Node
	id   uint64
	raft *raft.RawNode
	tail *logTail

	state          raftState
	leaderID       uint64
	commitIndex    uint64
	appliedIndex   uint64
	configurations configurations
	addresses      map[uint64]string
	encodingBuffer []byte
	// followedTerm is the last term whose leader this Raft loop has heard, or has been.
	followedTerm uint64
	// tickCommitIndex is the commit index at the previous tick. Whatever has reached it counts as caught up.
	tickCommitIndex uint64
	// divergedMembers holds the IDs of the members whose last message belonged to another history.
	divergedMembers      map[uint64]bool
	isComparingHistories bool

	appends  appendPipeline
	applies  applyPipeline
	reads    *readindex.Rounds
	election electionTimer
	clocks   clocks.Member
	// leader is nil unless the Raft loop is the leader.
	leader *leaderState

	ctx         context.Context
	tasks       sync.WaitGroup
	idleWorkers chan func()
	completions chan func() error
	stopError   error
}

// runRaftLoop returns a retryable error if the node must join again. The caller holds logLock.
func (n *Node) runRaftLoop(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &raftLoop{
		node: n, id: getMemberID(n.config.Address), addresses: map[uint64]string{}, divergedMembers: map[uint64]bool{},
		ctx: ctx, idleWorkers: make(chan func()), completions: make(chan func() error),
	}
	if err := n.storeLock.run(ctx, r.loadState); err != nil {
		return err
	}
	// Messages that arrived for an earlier Raft loop would only send this one back to joining.
	for range len(n.inbox) {
		<-n.inbox
	}
	if base := n.readEntry(r.tail.baseIndex); base != nil {
		r.publishEntries([]*raftpb.Entry{base})
	}
	r.publishEntries(r.tail.entries)
	n.raftState.Store(new(r.state))
	r.publishMemberState()
	n.config.Logger.Info("joined the Raft group", "term", r.state.term, "last_index", r.state.lastIndex)

	err := r.runLoop()

	n.raftState.Store(nil)
	n.recentEntries.Store(nil)
	r.reads.Stop()
	r.endLeadership()
	cancel()
	r.tasks.Wait()
	r.abandonApplyTasks()
	if rewriteError := r.rewriteLogAtExit(); rewriteError != nil {
		return rewriteError
	}
	return err
}

func (r *raftLoop) loadState() (err error) {
	if r.tail, err = r.node.loadTail(); err != nil {
		return err
	}
	active, err := r.node.loadConfigurations()
	if err != nil {
		return err
	}
	r.setConfigurations(active)
	logState := r.node.log.GetState()
	r.state = raftState{
		term: logState.Term, lastIndex: logState.LastIndex, lastTerm: logState.LastTerm, commitBound: logState.LastIndex,
	}
	r.appliedIndex = r.node.applier.getState().index
	r.reads = r.node.reads.NewRounds(r.appliedIndex, r.listUncommittedScopes)
	r.reads.AddReceivedWrite(logState.LastIndex, WholeState)
	r.reads.SetLastReceived(getLastPosition(logState))
	r.appends.hardState = r.tail.initialHardState
	r.election = newElectionTimer()
	r.raft, err = raft.NewRawNode(newRaftConfig(r.id, r.tail, r.appliedIndex, r.node.config.Logger))
	return err
}

func (r *raftLoop) runLoop() error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for r.stopError == nil {
		select {
		case <-r.ctx.Done():
			return r.ctx.Err()
		case <-ticker.C:
			r.handleTick()
		case incoming := <-r.node.inbox:
			r.receiveMessage(incoming)
		case reply := <-r.node.reads.GetReplies():
			if !r.node.contradictsMark(reply.State.Mark) {
				r.reads.ReceiveReply(reply)
			}
		case <-r.election.connectionDone:
			r.probeLeader()
		case complete := <-r.completions:
			r.stop(complete())
		case action := <-r.node.actions:
			action(r)
		case <-r.node.wakeup:
		}
		for range len(r.node.inbox) {
			r.receiveMessage(<-r.node.inbox)
		}
		r.advance()
	}
	return r.stopError
}

// stop ends the Raft loop unless err is nil.
func (r *raftLoop) stop(err error) {
	r.stopError = cmp.Or(r.stopError, err)
}

// startTask runs work on another goroutine, and then complete, with the result, in the Raft loop.
func startTask[Result any](r *raftLoop, work func() Result, complete func(Result) error) {
	r.runOnWorker(func() {
		result := work()
		select {
		case r.completions <- func() error { return complete(result) }:
		case <-r.ctx.Done():
		}
	})
}

// runOnWorker prefers an idle goroutine, because a new one has to grow its stack for every log entry.
func (r *raftLoop) runOnWorker(task func()) {
	if async.TrySend(r.idleWorkers, task) {
		return
	}
	r.tasks.Go(func() {
		for {
			task()
			select {
			case task = <-r.idleWorkers:
			case <-r.ctx.Done():
				return
			}
		}
	})
}

// step ignores the error of RawNode.Step, which only says that a message was dropped.
func (r *raftLoop) step(message *raftpb.Message) {
	_ = r.raft.Step(message)
}

func (r *raftLoop) handleTick() {
	r.readOwnClocks()
	r.appends.tick()
	r.applies.tick()
	if r.leader != nil {
		r.leader.tick()
	} else {
		r.tickElection()
	}
	r.reads.Tick(r.leader != nil, r.election.silentTicks, r.tickCommitIndex)
	r.raft.Tick()
	r.tickCommitIndex = r.appends.hardState.Commit
}

// advance does all the work that needs no further event.
func (r *raftLoop) advance() {
	for r.stopError == nil {
		// r.state and r.leader are current only while there is no Ready.
		if r.raft.HasReady() {
			r.handleReady(r.raft.Ready())
			continue
		}
		if r.leader != nil {
			r.leader.releaseAcknowledgments()
			r.leader.proposeCommands()
			r.leader.publishUncommitted()
		}
		r.advanceReads()
		r.startApply()
		r.startAppend()
		if !r.raft.HasReady() {
			return
		}
	}
}

func (r *raftLoop) handleReady(ready raft.Ready) {
	active, err := r.configurations.withEntries(ready.Entries)
	if err != nil {
		r.stop(err)
		return
	}
	r.setConfigurations(active)
	r.publishEntries(ready.Entries)
	r.updateState(ready)
	if ready.HardState != nil || ready.SoftState != nil || len(ready.Entries) > 0 {
		r.publishMemberState()
	}
	r.addReceivedWrites(ready.Entries)
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.appends.addMessage(message)
		case raftpb.MsgStorageApply:
			r.enqueueCommittedEntries(message)
		default:
			r.routeMessage(message)
		}
	}
	r.requestVotes()
}

func (r *raftLoop) updateState(ready raft.Ready) {
	previous := r.state
	if ready.HardState != nil {
		r.state.term, r.commitIndex = ready.GetTerm(), ready.GetCommit()
	}
	if ready.SoftState != nil {
		r.leaderID = ready.Lead
		r.state.leaderAddress, r.state.isLeader = r.addresses[ready.Lead], ready.RaftState == raft.StateLeader
	}
	if count := len(ready.Entries); count > 0 {
		r.state.lastIndex, r.state.lastTerm = ready.Entries[count-1].GetIndex(), ready.Entries[count-1].GetTerm()
	}
	r.state.commitBound = max(min(r.state.commitBound, r.state.lastIndex), r.commitIndex)
	if r.state == previous {
		return
	}
	r.node.raftState.Store(new(r.state))
	if r.state.term != previous.term || r.state.leaderAddress != previous.leaderAddress {
		r.handleLeaderChange(r.state.term != previous.term)
	}
}

func (r *raftLoop) handleLeaderChange(isNewTerm bool) {
	r.endLeadership()
	if r.state.isLeader {
		r.beginLeadership()
	}
	if r.leaderID != raft.None {
		r.node.config.Logger.Info("leader changed", "leader", r.state.leaderAddress, "term", r.state.term)
		r.followedTerm = r.state.term
		r.election.observeLeader(r.leaderID)
		r.reads.RepeatRound()
	} else if isNewTerm {
		r.election.observeElection()
	}
}

func (r *raftLoop) setConfigurations(active configurations) {
	if active.isEqual(r.configurations) {
		return
	}
	r.configurations = active
	for _, address := range active.listMembers() {
		r.addresses[getMemberID(address)] = address
	}
	r.publishMembership()
}

func (r *raftLoop) publishMembership() {
	if r.leader == nil {
		r.node.publishMembership(r.configurations, nil)
		return
	}
	r.node.publishMembership(r.configurations, func(member *Member) {
		if id := getMemberID(member.Address); id != r.id {
			member.LagEntries = r.appliedIndex - min(r.leader.gate.durableIndexes[id], r.appliedIndex)
			member.IsLagUnknown = r.leader.gate.durableIndexes[id] == 0
		}
		member.IsResponsive = r.leader.isResponsive(member.Address)
		member.SupportedVersion = r.leader.getSupportedVersion(member.Address)
	})
}

// hasBacklog reports whether the Raft loop holds so many unwritten or unapplied entries that it must take no more.
func (r *raftLoop) hasBacklog() bool {
	return r.tail.totalBytes+r.appends.next.totalBytes > r.node.getTailBytes()+maxBacklogBytes
}

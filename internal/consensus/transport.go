package consensus

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/clocks"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

type incomingMessage struct {
	sender           string
	supportedVersion protocol.ClusterVersion
	reading          clocks.Reading
	correction       clocks.Correction
	message          *raftpb.Message
	mark             *consensuspb.AppliedMark
	entry            *consensuspb.EntryDigest
	hasDiverged      bool
	// connectionDone is closed when the message's connection ends.
	connectionDone <-chan struct{}
}

// handleRaftMessage drops what it cannot queue, which Raft tolerates.
func (n *Node) handleRaftMessage(
	ctx context.Context, request *consensuspb.RaftMessage, _ *buffer.Buffer, reply rpc.Reply[*consensuspb.Empty],
) {
	defer reply.Send(nil, nil)
	if request.ClusterId != n.getClusterID() || n.raftState.Load() == nil {
		n.noteSender(request.ClusterId, request.Sender)
		return
	}
	message := new(raftpb.Message)
	if err := proto.Unmarshal(request.Message, message); err != nil {
		n.config.Logger.Warn("dropped a malformed Raft message", "sender", request.Sender, "error", err)
		return
	}
	if ignored := n.ignoredLeaders.Load(); ignored != nil && isFromLeader(message) &&
		slices.Contains(*ignored, request.Sender) {
		return
	}
	async.TrySend(n.inbox, incomingMessage{
		sender: request.Sender, supportedVersion: request.SupportedVersion, message: message,
		mark: request.Mark, entry: request.Entry, hasDiverged: request.HasDiverged, connectionDone: ctx.Done(),
		reading:    clocks.Reading{UnixMillis: request.UnixMs, ReferenceOffset: request.ReferenceOffsetMs},
		correction: clocks.Correction{OffsetMillis: request.ReceiverOffsetMs, IsAgreed: request.IsTimeAgreed},
	})
}

func isFromLeader(message *raftpb.Message) bool {
	kind := message.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}

// IgnoreLeaders drops what the members at addresses send as leaders, until the next call. Once a majority does so, it
// elects another leader.
func (n *Node) IgnoreLeaders(addresses []string) {
	n.ignoredLeaders.Store(&addresses)
}

func (r *raftLoop) receiveMessage(incoming incomingMessage) {
	message := incoming.message
	if message.GetTo() != r.id || !r.admitHistory(incoming) {
		return
	}
	if term := protocol.LimitTerm(r.state.term, message.GetTerm()); term < message.GetTerm() {
		r.raiseTerm(term)
		return
	}
	if id := message.GetFrom(); r.addresses[id] == "" {
		r.addresses[id] = incoming.sender
	}
	r.observeClocks(incoming)
	kind := message.GetType()
	if r.leader != nil {
		// The sender has committed another history. Raft would count this for entries that it has yet to send.
		if kind == raftpb.MsgAppResp && message.GetTerm() == r.state.term && message.GetIndex() > r.state.lastIndex {
			return
		}
		r.leader.contactTicks[message.GetFrom()] = r.leader.tickCount
		r.leader.supportedVersions[message.GetFrom()] = incoming.supportedVersion
		if kind == raftpb.MsgHeartbeatResp && message.GetTerm() == r.state.term &&
			r.leader.isProbing(message.GetFrom()) {
			r.leader.probeTriggers[message.GetFrom()] = message
			return
		}
	}
	if isFromLeader(message) && message.GetTerm() >= r.state.term {
		r.election.observeLeader(message.GetFrom())
		r.election.connectionDone = incoming.connectionDone
		if err := cmp.Or(r.checkSameHistory(message), r.checkLogIsReachable(message)); err != nil {
			r.stop(err)
			return
		}
	}
	// An idle Raft loop takes entries despite its backlog, because committing the backlog may need them.
	if kind == raftpb.MsgApp && r.hasBacklog() && (r.appends.isBusy || r.applies.isBusy) {
		return
	}
	r.stepThroughGate(message)
}

// checkSameHistory returns a permanent error if a leader's message contradicts the applied entries, as after a rollback
// of the other members (R20). etcd/raft would acknowledge entries below its commit index without comparing them. This
// covers a leader that sends no mark.
func (r *raftLoop) checkSameHistory(message *raftpb.Message) error {
	index, term := message.GetIndex(), message.GetLogTerm()
	if snapshot := message.GetSnapshot().GetMetadata(); message.GetType() == raftpb.MsgSnap {
		index, term = snapshot.GetIndex(), snapshot.GetTerm()
	} else if message.GetType() != raftpb.MsgApp {
		return nil
	}
	applied := r.node.applier.getState()
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() <= applied.index {
			index, term = entry.GetIndex(), entry.GetTerm()
		}
	}
	if index < applied.index && term > applied.term || index == applied.index && term != applied.term {
		return newRollbackError(fmt.Sprintf(
			"the leader's entry %d has term %d, but this coordinator has applied entry %d of term %d",
			index, term, applied.index, applied.term))
	}
	return nil
}

// checkLogIsReachable returns a retryable error if a leader's message shows that Raft cannot extend the local log.
func (r *raftLoop) checkLogIsReachable(message *raftpb.Message) error {
	if index := message.GetSnapshot().GetMetadata().GetIndex(); index > r.appends.hardState.Commit {
		return newRetryableError("the leader no longer holds index %d in memory", index)
	}
	// etcd/raft would panic. Joining prevents this unless more members lost their disks than R16 tolerates.
	if message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > r.state.lastIndex {
		return newRetryableError("the leader expects index %d, but the log ends at %d",
			message.GetCommit(), r.state.lastIndex)
	}
	return nil
}

// routeMessage sends a message of etcd/raft, or holds it if it requests a vote.
func (r *raftLoop) routeMessage(message *raftpb.Message) {
	switch kind := message.GetType(); {
	case kind == raftpb.MsgVote:
		r.election.voteRequests = append(r.election.voteRequests, message)
		return
	case kind == raftpb.MsgPreVote && (r.isStalled() || r.election.abstainingTicks > 0):
		return
	case kind == raftpb.MsgPreVoteResp && !message.GetReject():
		r.election.observePreVote()
	case kind == raftpb.MsgSnap:
		// The member catches up by itself, so the leader goes back to probing it.
		r.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	}
	r.sendMessage(message)
}

func (r *raftLoop) sendMessage(message *raftpb.Message) {
	config := &r.node.config
	request := &consensuspb.RaftMessage{
		ClusterId: r.node.getClusterID(), Sender: config.Address, SupportedVersion: config.Versions.getSupported(),
		Mark: r.node.getMark(), HasDiverged: r.divergedMembers[message.GetTo()],
		Entry: r.node.getMessageDigest(message),
	}
	r.attachClocks(request, message)
	encoded, err := proto.MarshalOptions{}.MarshalAppend(r.encodingBuffer[:0], message)
	if err != nil {
		r.stop(err)
		return
	}
	r.encodingBuffer, request.Message = encoded, encoded
	r.node.metrics.sentBytes.Add(float64(len(encoded)))
	peer := config.Client.GetPeer(r.addresses[message.GetTo()])
	if err := consensuspb.MethodRaft.Send(peer, request, nil); err != nil {
		r.raft.ReportUnreachable(message.GetTo())
	}
}

package consensus

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

// A ReadIndex round needs the leader's commit index, and a majority's confirmation that no later term has begun. The
// member that serves the reads asks for both at once. etcd/raft's own ReadIndex asks for one after the other, through
// the leader, which doubles the time of a follower's round (journal/read-index.md).

// findReadIndex returns the read index that states prove, or 0 if more of them are needed. Only a leader that has
// committed an entry of its term reports voters, so no other state can have a majority.
func findReadIndex(states []*consensuspb.MemberState) uint64 {
	for _, leader := range states {
		isInLeaderTerm := func(voterID uint64) bool {
			return slices.ContainsFunc(states, func(state *consensuspb.MemberState) bool {
				return state.MemberId == voterID && state.Term == leader.Term
			})
		}
		if holdsForMajority(leader.VoterIds, isInLeaderTerm) {
			return leader.CommitIndex
		}
	}
	return 0
}

// publishMemberState must precede every message and every Apply that depends on the term or the commit index.
func (r *replica) publishMemberState() {
	state := &consensuspb.MemberState{MemberId: r.id, Term: r.state.term}
	if r.leader != nil && r.commitIndex >= r.leader.termStartIndex {
		state.CommitIndex, state.VoterIds = r.commitIndex, getMemberIDs(r.configurations.getApplied().Voters)
	}
	r.node.memberState.Store(state)
}

// requestMemberStates starts or repeats the round with the given sequence number.
func (r *replica) requestMemberStates(sequence uint64) {
	config := &r.node.config
	request := &consensuspb.ReadIndexRequest{ClusterId: r.node.getClusterID(), Sender: config.Address, Nonce: r.reads.nonce, Sequence: sequence}
	// A follower of 3 voters forms a majority with the leader, so it does not ask the third.
	needsOnlyLeader := r.configurations.holdsForVoterMajorities(func(address string) bool {
		return address == config.Address || address == r.state.leaderAddress
	})
	for _, address := range r.node.roster.Load().activeAddresses {
		if address != config.Address && (address == r.state.leaderAddress || !needsOnlyLeader) {
			_ = consensuspb.MethodReadIndex.Send(config.Client.GetPeer(address), request, nil) // tickReads repeats a lost request.
		}
	}
	r.receiveMemberState(&consensuspb.ReadIndexReply{Nonce: request.Nonce, Sequence: sequence, State: r.node.memberState.Load()})
}

// handleReadIndex replies without the Raft loop. A member that has not joined stays silent (R16).
func (n *Node) handleReadIndex(_ context.Context, request *consensuspb.ReadIndexRequest, _ *buffer.Buffer, reply rpc.Reply[*consensuspb.Empty]) {
	defer reply.Send(nil, nil)
	if state := n.memberState.Load(); state != nil && request.ClusterId == n.getClusterID() {
		response := &consensuspb.ReadIndexReply{Nonce: request.Nonce, Sequence: request.Sequence, State: state}
		_ = consensuspb.MethodReadIndexReply.Send(n.config.Client.GetPeer(request.Sender), response, nil)
	}
}

func (n *Node) handleReadIndexReply(_ context.Context, response *consensuspb.ReadIndexReply, _ *buffer.Buffer, reply rpc.Reply[*consensuspb.Empty]) {
	defer reply.Send(nil, nil)
	if response.State != nil {
		async.TrySend(n.readIndexReplies, response)
	}
}

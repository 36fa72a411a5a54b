package consensus

import (
	"cmp"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/raftlog"
)

// These tests state what the Raft loop assumes of etcd/raft where it forges, rewrites or delays a message. They drive
// the library alone, with the loop's configuration and storage, so that an upgrade which breaks an assumption fails
// here.

const contractTerm = 1

// contractNode is member 1 of the voters 1, 2 and 3. Its storage completes at once.
type contractNode struct {
	*raft.RawNode
	t    *testing.T
	tail *logTail
}

// newContractNode returns a follower in contractTerm whose log ends at baseIndex, all of it compacted.
func newContractNode(t *testing.T, baseIndex uint64) contractNode {
	tail := &logTail{
		initialHardState: raftlog.HardState{Term: contractTerm, Commit: baseIndex},
		initialConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}, baseIndex: baseIndex, baseTerm: contractTerm,
	}
	node, err := raft.NewRawNode(newRaftConfig(1, tail, baseIndex, slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	return contractNode{node, t, tail}
}

// newContractLeader returns the leader of contractTerm+1, whose first entry is at index 11 and on its own disk only.
func newContractLeader(t *testing.T) contractNode {
	n := newContractNode(t, 10)
	require.NoError(t, n.Campaign())
	n.drain()
	n.receive(2, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), Term: new(uint64(contractTerm + 1))})
	n.receive(2, &raftpb.Message{Type: raftpb.MsgVoteResp.Enum()})
	require.Equal(t, raft.StateLeader, n.BasicStatus().RaftState)
	return n
}

// receive steps message, by default in the node's term, and returns what the node then sends to other members.
func (n contractNode) receive(senderID uint64, message *raftpb.Message) []*raftpb.Message {
	message.From, message.To = &senderID, new(uint64(1))
	message.Term = cmp.Or(message.Term, new(n.BasicStatus().GetTerm()))
	require.NoError(n.t, n.Step(message))
	return n.drain()
}

func (n contractNode) drain() (sent []*raftpb.Message) {
	for n.HasReady() {
		for _, message := range n.Ready().Messages {
			if !raft.IsLocalMsgTarget(message.GetTo()) {
				sent = append(sent, message)
			} else if message.GetType() == raftpb.MsgStorageAppend {
				n.tail.appendEntries(message.Entries)
			}
			for _, response := range message.Responses {
				if response.GetTo() == 1 {
					require.NoError(n.t, n.Step(response))
				} else {
					sent = append(sent, response)
				}
			}
		}
	}
	return sent
}

func listTypes(messages []*raftpb.Message) (types []raftpb.MessageType) {
	for _, message := range messages {
		types = append(types, message.GetType())
	}
	return types
}

func TestRaftContractForgedStorageResponseOnlyRaisesTheTerm(t *testing.T) {
	n := newContractLeader(t)
	before := n.BasicStatus()
	for _, term := range []uint64{0, before.GetTerm() - 1, before.GetTerm()} {
		require.NoError(t, n.Step(newTermMessage(term)))
		require.False(t, n.HasReady(), "term %d has an effect", term)
	}

	require.NoError(t, n.Step(newTermMessage(7)))
	ready := n.Ready()
	require.Equal(t, raft.StateFollower, ready.RaftState)
	require.Equal(t, []raftpb.MessageType{raftpb.MsgStorageAppend}, listTypes(ready.Messages),
		"the term must be stored")
	stored := ready.Messages[0]
	require.Equal(t, []uint64{
		7, raft.None, before.GetCommit(),
	}, []uint64{stored.GetTerm(), stored.GetVote(), stored.GetCommit()})
	require.Empty(t, stored.Entries)
}

func TestRaftContractCommitFollowsTheAcknowledgedIndexes(t *testing.T) {
	n := newContractLeader(t)
	term := n.BasicStatus().GetTerm()
	n.receive(2, newAcknowledgment(2, term, 11))
	for range 3 {
		require.NoError(t, n.Propose([]byte("command")))
	}
	n.drain()
	// Member 2 holds index 14, but the gate shows Raft less.
	for _, step := range []struct{ shownIndex, expectedCommit uint64 }{{11, 11}, {13, 13}, {12, 13}, {14, 14}} {
		for _, sent := range n.receive(2, newAcknowledgment(2, term, step.shownIndex)) {
			require.Empty(t, sent.Entries, "a lowered acknowledgment makes the leader send entries again")
			require.LessOrEqual(t, sent.GetCommit(), step.expectedCommit)
		}
		require.Equal(t, step.expectedCommit, n.BasicStatus().GetCommit())
	}
}

// The gate lets the indexes of earlier terms pass, and does not hold back the leader's own acknowledgment.
func TestRaftContractLeaderCommitsNoEarlierTermAndNothingAlone(t *testing.T) {
	n := newContractNode(t, 9)
	n.receive(2, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Index: new(uint64(9)), LogTerm: new(uint64(contractTerm)),
		Entries: []*raftpb.Entry{{Index: new(uint64(10)), Term: new(uint64(contractTerm))}},
	})
	n.receive(2, newCampaignRequest(2, 1, contractTerm))
	n.receive(3, &raftpb.Message{Type: raftpb.MsgVoteResp.Enum()})
	term := n.BasicStatus().GetTerm()
	n.receive(3, newAcknowledgment(3, term, 10))
	require.Equal(t, uint64(9), n.BasicStatus().GetCommit())
	n.receive(3, newAcknowledgment(3, term, 11))
	require.Equal(t, uint64(11), n.BasicStatus().GetCommit())
}

func TestRaftContractForgedCampaignRequestNeedsNoTransfer(t *testing.T) {
	n := newContractNode(t, 10)
	n.receive(2, newCampaignRequest(2, 1, contractTerm+1))
	require.Equal(t, raft.StateCandidate, n.BasicStatus().RaftState)
	term := n.BasicStatus().GetTerm()
	n.receive(2, newCampaignRequest(2, 1, contractTerm+1))
	require.Equal(t, term, n.BasicStatus().GetTerm(), "a repeated request starts another campaign")

	// The loop holds back vote requests, so they must leave as MsgVote. A voter that hears a leader must grant them.
	candidate, voter := newContractNode(t, 10), newContractNode(t, 10)
	requests := candidate.receive(2, newCampaignRequest(2, 1, contractTerm))
	require.Equal(t, []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgVote}, listTypes(requests))
	voter.receive(2, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
	responses := voter.receive(3, requests[0])
	require.Equal(t, []raftpb.MessageType{raftpb.MsgVoteResp}, listTypes(responses))
	require.False(t, responses[0].GetReject())
}

func TestRaftContractEmptySnapshotIsRepeatedOnlyOnAHeartbeatResponse(t *testing.T) {
	n := newContractLeader(t)
	sent := n.receive(2, &raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), Index: new(uint64(10)), Reject: new(true), RejectHint: new(uint64(3)),
	})
	for range 2 {
		require.Equal(t, []raftpb.MessageType{raftpb.MsgSnap}, listTypes(sent))
		require.Equal(t, uint64(10), sent[0].GetSnapshot().GetMetadata().GetIndex())
		n.ReportSnapshot(2, raft.SnapshotFailure)
		require.Empty(t, n.drain())
		sent = n.receive(2, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
	}
	// The member has caught up by itself, and answers the snapshot with its commit index.
	n.ReportSnapshot(2, raft.SnapshotFailure)
	require.Equal(t, []raftpb.MessageType{raftpb.MsgApp},
		listTypes(n.receive(2, newAcknowledgment(2, n.BasicStatus().GetTerm(), 10))))
}

// The loop passes on a snapshot, which has no data and no members, only if the member has committed its index.
func TestRaftContractCommittedSnapshotIsOnlyAcknowledged(t *testing.T) {
	n := newContractNode(t, 10)
	snapshot, err := (&logTail{baseIndex: 8, baseTerm: contractTerm}).Snapshot()
	require.NoError(t, err)
	sent := n.receive(2, &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Snapshot: snapshot})
	require.Equal(t, []raftpb.MessageType{raftpb.MsgAppResp}, listTypes(sent))
	require.Equal(t, uint64(10), sent[0].GetIndex())
	require.Len(t, n.Status().Config.Voters.IDs(), 3)
}

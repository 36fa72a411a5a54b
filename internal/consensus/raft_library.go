package consensus

import (
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// This file holds the configuration of etcd/raft and the messages that the Raft loop forges. raft_contract_test.go
// checks what it assumes of their effects.

func newRaftConfig(id uint64, tail *logTail, appliedIndex uint64, logger *slog.Logger) *raft.Config {
	return &raft.Config{
		ID: id, Storage: tail, Applied: appliedIndex,
		// etcd/raft names members by ID and describes every vote, so its log goes to the debug level.
		Logger:       &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)},
		ElectionTick: checkQuorumTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		DisableProposalForwarding: true,
	}
}

// newTermMessage makes its receiver a follower in term, unless it has reached that term. Any message with a higher term
// has this effect, and this one has no other.
func newTermMessage(term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgStorageAppendResp.Enum(), From: new(raft.LocalAppendThread), Term: &term}
}

// newAcknowledgment tells the leader of term that a member holds its log up to index.
func newAcknowledgment(memberID, term, index uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &memberID, Term: &term, Index: &index}
}

// newHeartbeat returns a heartbeat that commits nothing.
func newHeartbeat(leaderID, memberID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, To: &memberID, Term: &term}
}

// newCampaignRequest makes a follower campaign at once, without a pre-vote.
func newCampaignRequest(leaderID, memberID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &leaderID, To: &memberID, Term: &term}
}

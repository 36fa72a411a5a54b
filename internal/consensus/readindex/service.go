// Package readindex makes the reads of one member linearizable (R8).
//
// A ReadIndex round needs the leader's commit index, and a majority's confirmation that no later term has begun. The
// member that serves the reads asks for both at once. etcd/raft's own ReadIndex asks for one after the other, through
// the leader, which doubles the time of a follower's round (journal/read-index.md).
package readindex

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Config holds the dependencies of a Service.
type Config struct {
	// Address is the address at which the other members reach this one.
	Address        string
	Client         *rpc.Client
	GetClusterID   func() protocol.ClusterID
	MaxMemberCount int
	// GetMark returns the mark of the applied state, or nil.
	GetMark func() *consensuspb.AppliedMark
	// RoundSeconds observes the duration of each round, and WaitSeconds the time from its end until its last read runs.
	RoundSeconds, WaitSeconds prometheus.Observer
}

// Service queues a member's reads and answers the rounds of other members. It outlives each Rounds, and is safe for
// concurrent use.
type Service struct {
	config Config
	queue  readQueue
	// state is nil while the member is outside Raft.
	state   atomic.Pointer[consensuspb.MemberState]
	replies chan *consensuspb.ReadIndexReply

	// received is nil while the member refuses reads.
	received atomic.Pointer[receivedWrites]

	startTime   time.Time
	uncommitted uncommittedEntries
}

// NewService returns a service that refuses reads until a Rounds accepts them.
func NewService(config Config) *Service {
	return &Service{
		config: config, queue: readQueue{refusal: errJoining}, startTime: time.Now(),
		replies: make(chan *consensuspb.ReadIndexReply, maxPendingRounds*config.MaxMemberCount),
	}
}

// Serve registers the service's methods.
func (s *Service) Serve(server *rpc.Server) {
	consensuspb.MethodReadIndex.HandleInline(server, s.handleRequest)
	consensuspb.MethodReadIndexReply.HandleInline(server, s.handleReply)
	consensuspb.MethodGetMemberState.HandleInline(server, s.handleStateRequest)
}

// AddRead queues a read for the next round, and reports whether it is the first. After an error, callback is not
// called.
func (s *Service) AddRead(scope Scope, callback func(error)) (wasEmpty bool, err error) {
	return s.queue.addRead(read{scope, callback})
}

// PublishState sets the member's answer to every later request.
func (s *Service) PublishState(state *consensuspb.MemberState) {
	s.state.Store(state)
}

// GetReplies returns the channel of the replies that belong in Rounds.ReceiveReply.
func (s *Service) GetReplies() <-chan *consensuspb.ReadIndexReply {
	return s.replies
}

// getMarkedState is getState for another process, which may have another history (R20).
func (s *Service) getMarkedState() *consensuspb.MemberState {
	// The mark is read first, so its index does not exceed a leader's commit index.
	mark := s.config.GetMark()
	state := s.getState()
	if state != nil {
		state.Mark = mark
	}
	return state
}

// handleRequest replies without the Raft loop. A member that has not joined stays silent (R16).
func (s *Service) handleRequest(
	_ context.Context, request *consensuspb.ReadIndexRequest, _ *buffer.Buffer, reply rpc.Reply[*consensuspb.Empty],
) {
	defer reply.Send(nil, nil)
	if state := s.getMarkedState(); state != nil && request.ClusterId == s.config.GetClusterID() {
		response := &consensuspb.ReadIndexReply{Nonce: request.Nonce, Sequence: request.Sequence, State: state}
		_ = consensuspb.MethodReadIndexReply.Send(s.config.Client.GetPeer(request.Sender), response, nil)
	}
}

func (s *Service) handleReply(
	_ context.Context, response *consensuspb.ReadIndexReply, _ *buffer.Buffer, reply rpc.Reply[*consensuspb.Empty],
) {
	defer reply.Send(nil, nil)
	if response.State != nil {
		async.TrySend(s.replies, response)
	}
}

// handleStateRequest serves the round of a gateway or client.
func (s *Service) handleStateRequest(
	_ context.Context, _ *consensuspb.Empty, payload *buffer.Buffer, reply rpc.Reply[*consensuspb.MemberState],
) {
	payload.Release()
	if state := s.getMarkedState(); state != nil {
		reply.Send(state, nil)
	} else {
		reply.Fail(errJoining)
	}
}

package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/faulthook"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// Lookups share the next round, which starts when the last one ends or has run for roundInterval.
	roundInterval = time.Millisecond
	// After roundTimeout, the lookups of a round leave it to the coordinators, which also wait out an election.
	roundTimeout = protocol.ElectionTimeout
	// failedRoundInterval is the time between rounds while they fail. No lookup waits for those.
	failedRoundInterval = 100 * time.Millisecond
)

// Round is a ReadIndex round that a router runs beside its lookups (R8).
type Round struct {
	// started is closed when the requests have been queued, and done when leader has its final value.
	started, done chan struct{}
	clusterID     protocol.ClusterID
	// leader is nil if the round has failed.
	leader *consensuspb.MemberState

	// roundQueue.mutex guards the remaining fields.
	states       []*consensuspb.MemberState
	pendingCount int
	hasEnded     bool
	timeout      *time.Timer
	calls        []rpc.Call
}

// roundQueue batches the lookups of a router into rounds.
type roundQueue struct {
	mutex sync.Mutex
	// next has sent no request yet, and is nil while no lookup waits for it. last is the latest round that has.
	next, last    *Round
	lastStartTime time.Time
	isFailing     bool
	timer         *time.Timer
	// commitIndex is that of the last round to end, or 0 if it failed. It is read without the mutex.
	commitIndex atomic.Uint64
}

// JoinRound returns a round whose requests are all sent after the call has begun. It returns nil if the coordinators
// have to confirm the lookup: before its first view, and while rounds fail, as when the leader is out of reach.
func (r *Router) JoinRound() *Round {
	if r.clock.Load() == nil {
		return nil
	}
	q := &r.rounds
	q.mutex.Lock()
	isFailing, age := q.isFailing, time.Since(q.lastStartTime)
	if isFailing && age < failedRoundInterval {
		q.mutex.Unlock()
		return nil
	}
	isDue := q.last == nil || q.last.hasEnded || age >= roundInterval
	if q.next == nil {
		next := &Round{started: make(chan struct{}), done: make(chan struct{})}
		if q.next = next; !isDue {
			q.timer = time.AfterFunc(roundInterval-age, func() { r.startRound(next) })
		}
	}
	round := q.next
	q.mutex.Unlock()
	if isDue {
		r.startRound(round)
	}
	if isFailing {
		return nil
	}
	return round
}

// startRound sends the requests of round, unless another goroutine has.
func (r *Router) startRound(round *Round) {
	q, members := &r.rounds, r.members.Load()
	q.mutex.Lock()
	if q.next != round {
		q.mutex.Unlock()
		return
	}
	if q.timer != nil {
		q.timer.Stop()
	}
	q.next, q.last, q.lastStartTime, q.timer = nil, round, time.Now(), nil
	round.clusterID, round.pendingCount = members.clusterID, members.votingCount
	round.timeout = time.AfterFunc(roundTimeout, func() { r.abandonRound(round) })
	q.mutex.Unlock()

	callback := func(state *consensuspb.MemberState, _ *buffer.Buffer, err error) { r.addRoundReply(round, state, err) }
	calls := make([]rpc.Call, members.votingCount)
	for index := range calls {
		calls[index] = consensuspb.MethodGetMemberState.Start(members.peers[index], &consensuspb.Empty{}, nil, callback)
	}
	close(round.started)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	round.calls = calls
}

func (r *Router) addRoundReply(round *Round, state *consensuspb.MemberState, err error) {
	r.rounds.mutex.Lock()
	var leader *consensuspb.MemberState
	if err == nil && !round.hasEnded {
		round.states = append(round.states, state)
		leader = quorum.FindConfirmedLeader(round.states)
	}
	round.pendingCount--
	isLastReply := round.pendingCount == 0
	r.rounds.mutex.Unlock()
	if isLastReply {
		round.timeout.Stop()
	}
	if leader != nil || isLastReply {
		r.endRound(round)
	}
}

func (r *Router) abandonRound(round *Round) {
	r.endRound(round)
	r.rounds.mutex.Lock()
	calls := round.calls
	r.rounds.mutex.Unlock()
	for _, call := range calls {
		call.Cancel()
	}
}

// endRound releases the lookups of round with the replies that it has, and starts the next round. It is idempotent.
func (r *Router) endRound(round *Round) {
	q := &r.rounds
	q.mutex.Lock()
	var next *Round
	if !round.hasEnded {
		// Only a coordinator can tell which keys the leader's overdue entries write.
		if leader := quorum.FindConfirmedLeader(round.states); leader.GetOverdueIndex() == 0 {
			round.leader = leader
		}
		if !faulthook.IsPlanted(faulthook.GetWithoutConfirmation) {
			q.commitIndex.Store(round.leader.GetCommitIndex())
		}
		round.hasEnded, q.isFailing = true, round.leader == nil
		close(round.done)
		if q.last == round {
			next = q.next
		}
	}
	q.mutex.Unlock()
	if next != nil {
		r.startRound(next)
	}
}

// WaitForStart returns within roundInterval, when the round has sent its requests. A lookup that is sent earlier often
// returns a row that precedes the round's commit index, and has to be repeated. round may be nil.
func (round *Round) WaitForStart() {
	if round != nil {
		<-round.started
	}
}

// Confirm reports whether response, to a lookup that began before the round, is linearizable. Unless a coordinator has
// confirmed it, that takes until the round ends. Nothing that depends on response may leave the process before then.
func (round *Round) Confirm(ctx context.Context, response *protocol.LookupResponse) bool {
	if response.ValidIndex == 0 || faulthook.IsPlanted(faulthook.GetWithoutConfirmation) {
		return true
	}
	if round == nil {
		return false
	}
	if !round.HasEnded() {
		select {
		case <-round.done:
		case <-ctx.Done():
			return false
		}
	}
	mark := consensuspb.AppliedMark{Term: response.ValidTerm, TermId: response.ValidTermId}
	return round.leader != nil && response.ClusterId == round.clusterID && !mark.ConflictsWith(round.leader.Mark) &&
		response.ValidTerm == round.leader.Term && response.ValidIndex >= round.leader.CommitIndex
}

// HasEnded reports whether Confirm returns at once.
func (round *Round) HasEnded() bool {
	select {
	case <-round.done:
		return true
	default:
		return false
	}
}

// HasSucceeded reports whether the round has ended with a commit index, which a repeated lookup may reach.
func (round *Round) HasSucceeded() bool {
	return round.HasEnded() && round.leader != nil
}

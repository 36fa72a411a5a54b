package routing

import (
	"context"
	"slices"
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
	// Lookups share the next round, which starts when the last one ends or has run for roundInterval, unless the
	// roundWindow holds it back.
	roundInterval = time.Millisecond
	// After lateLeaderDelay, a round may end without the leader. Either end is linearizable, but the leader's commit index
	// lets more rows pass.
	lateLeaderDelay = 20 * time.Millisecond
	// After roundTimeout, the lookups of a round leave it to the coordinators, which also wait out an election.
	roundTimeout = protocol.ElectionTimeout
	// failedRoundInterval is the time between rounds while they fail. No lookup waits for those.
	failedRoundInterval = 100 * time.Millisecond
)

// Round is a ReadIndex round that a router runs beside its lookups (R8).
type Round struct {
	// started is closed when the requests have been queued, and done when result has its final value.
	started, done chan struct{}
	clusterID     protocol.ClusterID
	startTime     time.Time
	limits        roundLimits
	// result is nil if the round has failed.
	result *roundResult
	// calls and sharesReads have their final values when started is closed.
	calls       []rpc.Call
	sharesReads bool
	// lookupWrites holds the lookups back until the round's own requests follow them. readWrites is for their first reads.
	lookupWrites, readWrites rpc.WriteGroup

	// roundQueue.mutex guards the remaining fields.
	states       []*consensuspb.MemberState
	pendingCount int
	lookupCount  int
	hasEnded     bool
	timeout      *time.Timer
	// knownLeader is the result whose term the round may continue without the leader, or nil.
	knownLeader *roundResult
	// isLeaderLate means that the round no longer waits for the leader's reply.
	isLeaderLate bool
	// hasLongestLog means that the round has a majority's logs, and has begun to read the witnesses.
	hasLongestLog bool
}

// roundQueue batches the lookups of a router into rounds.
type roundQueue struct {
	mutex sync.Mutex
	// next has sent no request yet, and is nil while no lookup waits for it. last is the latest round that has.
	next, last    *Round
	lastStartTime time.Time
	isFailing     bool
	// timer starts next at timerInterval after lastStartTime.
	timer         *time.Timer
	timerInterval time.Duration
	window        roundWindow
	// pending holds the rounds that have started and not ended, oldest first.
	pending []*Round
	// knownLeader is the latest result that a leader has given, and isLeaderLate says that a round has since done without.
	knownLeader  *roundResult
	isLeaderLate bool
	// lastResult is that of the last round to end, or nil if it failed. It is read without the mutex.
	lastResult      atomic.Pointer[roundResult]
	leaderlessCount atomic.Uint64
	activeGetCount  atomic.Int64
}

// JoinRound returns a round whose requests are all sent after the call has begun. It returns nil if the coordinators
// have to confirm the lookup: before its first view, and while rounds fail, as when the leader is out of reach.
func (r *Router) JoinRound() *Round {
	return r.joinRound(false)
}

// joinRound is JoinRound. If sharesWrites, the caller is a member of the lookupWrites of a non-nil result.
func (r *Router) joinRound(sharesWrites bool) *Round {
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
	if q.next == nil {
		limits := selectRoundLimits(r.rpcClient.CountCalls(), q.activeGetCount.Load())
		q.next = &Round{
			started: make(chan struct{}), done: make(chan struct{}), limits: limits,
			lookupWrites: rpc.WriteGroup{HoldsRequests: true}, readWrites: rpc.WriteGroup{MaxDelay: limits.readDelay},
		}
		q.next.lookupWrites.AddMembers(1) // This is for startRound.
	}
	round := q.next
	if round.lookupCount++; sharesWrites && !isFailing {
		round.lookupWrites.AddMembers(1)
	}
	interval := q.getInterval()
	isDue := age >= interval
	if !isDue && (q.timer == nil || interval < q.timerInterval) {
		if q.timer != nil {
			q.timer.Stop()
		}
		q.timer, q.timerInterval = time.AfterFunc(interval-age, func() { r.startRound(round) }), interval
	}
	q.mutex.Unlock()
	if isDue {
		r.startRound(round)
	}
	if isFailing {
		return nil
	}
	return round
}

// isHeldBack reports whether q.next waits for more lookups. It requires q.mutex.
func (q *roundQueue) isHeldBack() bool {
	return !q.isFailing && q.next.lookupCount < max(q.window.getTarget(), q.next.limits.minLookupCount)
}

// getInterval returns the time from the start of q.last at which q.next is due. It requires q.mutex.
func (q *roundQueue) getInterval() time.Duration {
	switch {
	case q.isHeldBack():
		return q.next.limits.window
	case q.last == nil || q.last.hasEnded:
		return 0
	default:
		return roundInterval
	}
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
	now := time.Now()
	q.window.recordRound(round.lookupCount, now, now.Sub(q.lastStartTime))
	q.next, q.last, q.lastStartTime, q.timer = nil, round, now, nil
	round.clusterID, round.startTime, round.pendingCount = members.clusterID, q.lastStartTime, members.votingCount
	if q.knownLeader.canBeContinuedBy(round) {
		round.knownLeader, round.isLeaderLate = q.knownLeader, q.isLeaderLate
	}
	round.timeout = time.AfterFunc(lateLeaderDelay, func() { r.stopWaitingForLeader(round) })
	q.pending = append(q.pending, round)
	round.planReads(len(r.GetVolumes().Routes))
	q.mutex.Unlock()

	callback := func(state *consensuspb.MemberState, _ *buffer.Buffer, err error) { r.addRoundReply(round, state, err) }
	round.calls = make([]rpc.Call, members.votingCount)
	member := rpc.GroupMember{Group: &round.lookupWrites}
	for index := range round.calls {
		peer := members.peers[index].WithGroupOf(&member)
		round.calls[index] = consensuspb.MethodGetMemberState.Start(peer, &consensuspb.Empty{}, nil, callback)
	}
	close(round.started)
	member.Leave()
}

func (r *Router) addRoundReply(round *Round, state *consensuspb.MemberState, err error) {
	q := &r.rounds
	q.mutex.Lock()
	var result *roundResult
	// A leader's reply still renews q.knownLeader after the round has ended without it.
	if err == nil && (!round.hasEnded || round.isLeaderLate) {
		round.states = append(round.states, state)
		result = q.findLeaderResult(round)
	}
	if result == nil && (round.isLeaderLate || round.pendingCount == 1) {
		r.continueWithoutLeader(round)
	}
	r.finishRoundCall(round, result)
}

// finishRoundCall ends round if one of its calls has given result, or was the last. It unlocks r.rounds.mutex.
func (r *Router) finishRoundCall(round *Round, result *roundResult) {
	round.pendingCount--
	isLastCall := round.pendingCount == 0
	if isLastCall {
		round.timeout.Stop()
	}
	r.rounds.mutex.Unlock()
	if result != nil || isLastCall {
		r.endRound(round, result)
	}
}

// findLeaderResult returns nil if the replies of round confirm no leader. It requires q.mutex.
func (q *roundQueue) findLeaderResult(round *Round) *roundResult {
	leader := quorum.FindConfirmedLeader(round.states)
	if leader == nil {
		return nil
	}
	result := newLeaderResult(round, leader)
	if q.isLeaderLate = false; q.knownLeader == nil || !result.startTime.Before(q.knownLeader.startTime) {
		q.knownLeader = result
	}
	return result
}

func (r *Router) stopWaitingForLeader(round *Round) {
	q := &r.rounds
	q.mutex.Lock()
	if round.pendingCount > 0 {
		round.timeout = time.AfterFunc(roundTimeout-lateLeaderDelay, func() { r.abandonRound(round) })
	}
	r.continueWithoutLeader(round)
	q.mutex.Unlock()
}

func (r *Router) abandonRound(round *Round) {
	r.endRound(round, nil)
	<-round.started
	for _, call := range round.calls {
		call.Cancel()
	}
}

// endRound releases the lookups of round with result, which may be nil, and starts the next round. Only its first call
// for a round has an effect.
func (r *Router) endRound(round *Round, result *roundResult) {
	// Only a coordinator can tell which keys the leader's overdue entries write.
	if result != nil && result.leader.OverdueIndex > 0 {
		result = nil
	}
	q := &r.rounds
	q.mutex.Lock()
	var next *Round
	if !round.hasEnded {
		if !faulthook.IsPlanted(faulthook.GetWithoutConfirmation) {
			q.lastResult.Store(result)
		}
		q.isFailing = result == nil
		q.releaseLookups(round, result)
		if q.last == round && q.next != nil && !q.isHeldBack() {
			next = q.next
		}
	}
	q.mutex.Unlock()
	if next != nil {
		r.startRound(next)
	}
}

// releaseLookups also gives a result to the earlier rounds, because round began after their lookups too. They would
// otherwise wait roundTimeout for a paused coordinator. It requires q.mutex.
func (q *roundQueue) releaseLookups(round *Round, result *roundResult) {
	endIndex := slices.Index(q.pending, round) + 1
	startIndex := 0
	if result == nil {
		startIndex = endIndex - 1
	}
	for _, ended := range q.pending[startIndex:endIndex] {
		ended.result, ended.hasEnded = result, true
		close(ended.done)
	}
	q.pending = slices.Delete(q.pending, startIndex, endIndex)
}

// WaitForStart returns within its window, when the round has sent its requests. A lookup that is sent earlier often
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
	return round.result.isReachedBy(response)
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

// HasSucceeded reports whether the round has ended with a read index, which a repeated lookup may reach.
func (round *Round) HasSucceeded() bool {
	return round.HasEnded() && round.result != nil
}

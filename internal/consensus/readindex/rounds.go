package readindex

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

const (
	// Reads that arrive during a round share the next one, which starts when that round ends or, on a network with a
	// longer round trip, after overlappedRoundInterval.
	overlappedRoundInterval = time.Millisecond
	maxPendingRounds        = 32
	// Its messages may be lost, so a round is sent again every readRetryTicks.
	readRetryTicks = 4
	// A follower whose reads wait followerLagTicks for Apply refuses reads until it has caught up.
	followerLagTicks = 6
	readTimeoutTicks = int(2 * time.Second / protocol.RaftTickInterval)
)

// readBatch holds the reads that arrived before one round began.
type readBatch struct {
	reads []read
	// sequence and states belong to a pending round, and index is set once it is confirmed.
	sequence uint64
	states   []*consensuspb.MemberState
	index    uint64
	// startTime and ageTicks count from the start of the round, and again from its confirmation.
	startTime time.Time
	ageTicks  int
}

// Rounds batches reads into ReadIndex rounds for one run of the Raft loop, which alone calls it. A round also confirms
// the reads of all earlier ones, because it began after they arrived too.
type Rounds struct {
	service *Service
	// nonce keeps the reply to a round of an earlier run from confirming one of this run.
	nonce, sequence uint64
	// pending and confirmed are ordered from oldest to newest.
	pending, confirmed []readBatch
	// isRoundSent describes the newest pending round.
	isRoundSent           bool
	appliedIndex          uint64
	unapplied             unappliedWrites
	received              *receivedWrites
	overdue               overdueWrites
	listUncommittedScopes ScopeLister
	// isLagging holds until the member has applied lagIndex and whatever has committed since.
	isLagging bool
	lagIndex  uint64
	isServing bool
}

// NewRounds starts a run of the Raft loop at appliedIndex. The previous run has been stopped.
func (s *Service) NewRounds(appliedIndex uint64, listUncommittedScopes ScopeLister) *Rounds {
	received := new(receivedWrites)
	received.appliedIndex.Store(appliedIndex)
	return &Rounds{
		service: s, nonce: rand.Uint64(), appliedIndex: appliedIndex, listUncommittedScopes: listUncommittedScopes,
		unapplied: unappliedWrites{lastIndex: appliedIndex, indexes: map[Scope]uint64{}}, received: received,
	}
}

// Stop fails the waiting reads. The service then refuses reads and answers no other member.
func (r *Rounds) Stop() {
	r.service.PublishState(nil)
	r.refuseReads(errJoining)
}

// RefuseWithoutLeader fails the waiting reads, and new ones until the next StartRound. If keepsValidPosition is set, a
// member that has been serving continues with the reads that their callers confirm.
func (r *Rounds) RefuseWithoutLeader(keepsValidPosition bool) {
	if keepsValidPosition {
		r.refuseQueuedReads(errNoLeader)
	} else {
		r.refuseReads(errNoLeader)
	}
}

// StartRound moves the queued reads into a new round if one may start, and reports whether SendRound is due.
func (r *Rounds) StartRound() (needsSend bool) {
	if r.isLagging {
		r.refuseReads(errLagging)
		return false
	}
	if !r.isServing {
		r.isServing = true
		r.service.queue.setRefusal(nil)
		r.service.received.Store(r.received)
	}
	if count := len(r.pending); count == 0 ||
		count < maxPendingRounds && time.Since(r.pending[count-1].startTime) >= overlappedRoundInterval {
		r.addRound(r.service.queue.takeReads())
	}
	return len(r.pending) > 0 && !r.isRoundSent
}

func (r *Rounds) addRound(reads []read) {
	if len(reads) > 0 {
		r.sequence++
		r.pending = append(r.pending, readBatch{reads: reads, sequence: r.sequence, startTime: time.Now()})
		r.isRoundSent = false
	}
}

// SendRound asks this member, and those at addresses that isNeeded accepts, for their share of the newest round.
func (r *Rounds) SendRound(addresses []string, isNeeded func(address string) bool) {
	r.isRoundSent = true
	config := &r.service.config
	request := &consensuspb.ReadIndexRequest{
		ClusterId: config.GetClusterID(), Sender: config.Address, Nonce: r.nonce, Sequence: r.sequence,
	}
	for _, address := range addresses {
		if address != config.Address && isNeeded(address) {
			// Tick repeats a lost request.
			_ = consensuspb.MethodReadIndex.Send(config.Client.GetPeer(address), request, nil)
		}
	}
	r.ReceiveReply(&consensuspb.ReadIndexReply{Nonce: r.nonce, Sequence: r.sequence, State: r.service.getState()})
}

// RepeatRound makes SendRound due again for the newest pending round.
func (r *Rounds) RepeatRound() {
	r.isRoundSent = false
}

// ReceiveReply adds reply to its round, and confirms the round if that completes it.
func (r *Rounds) ReceiveReply(reply *consensuspb.ReadIndexReply) {
	roundIndex := slices.IndexFunc(r.pending, func(batch readBatch) bool { return batch.sequence == reply.Sequence })
	if roundIndex < 0 || reply.Nonce != r.nonce {
		return
	}
	round := &r.pending[roundIndex]
	round.states = append(round.states, reply.State)
	leader := quorum.FindConfirmedLeader(round.states)
	if leader == nil {
		return
	}
	for _, batch := range r.pending[:roundIndex+1] {
		readIndex := leader.CommitIndex
		if leader.OverdueIndex > 0 {
			// The overdue entries that have committed since the leader's reply are applied first.
			if readIndex = max(readIndex, r.unapplied.lastIndex); readIndex < leader.OverdueIndex {
				batch.reads = r.removeOverdueReads(batch.reads, leader)
			}
		}
		r.service.config.RoundSeconds.Observe(time.Since(batch.startTime).Seconds())
		r.confirmed = append(r.confirmed, readBatch{reads: batch.reads, index: readIndex, startTime: time.Now()})
	}
	r.pending = slices.Delete(r.pending, 0, roundIndex+1)
	r.releaseReads()
}

// AddWrite records that the committed entry at index can change scope. Calls are in log order.
func (r *Rounds) AddWrite(index uint64, scope Scope) {
	r.unapplied.indexes[scope] = index
}

// SetCommittedIndex follows the AddWrite calls of all entries up to index.
func (r *Rounds) SetCommittedIndex(index uint64) {
	r.unapplied.lastIndex = index
	r.releaseReads()
}

// GetCommittedIndex returns the argument of the last SetCommittedIndex, or else of NewRounds.
func (r *Rounds) GetCommittedIndex() uint64 {
	return r.unapplied.lastIndex
}

// SetAppliedIndex reports that readers see the effect of the entries up to index.
func (r *Rounds) SetAppliedIndex(index uint64) {
	r.appliedIndex = index
	r.received.appliedIndex.Store(index)
	r.unapplied.removeApplied(index)
	r.releaseReads()
}

// releaseReads completes the confirmed reads whose result is already what it will be at their read index.
func (r *Rounds) releaseReads() {
	for i := range r.confirmed {
		batch := &r.confirmed[i]
		batch.reads = slices.DeleteFunc(batch.reads, func(waiting read) bool {
			isCurrent := batch.index <= r.appliedIndex || !r.unapplied.canChange(waiting.scope, batch.index)
			if isCurrent {
				waiting.callback(nil)
			}
			return isCurrent
		})
		if len(batch.reads) == 0 {
			r.service.config.WaitSeconds.Observe(time.Since(batch.startTime).Seconds())
		}
	}
	r.confirmed = slices.DeleteFunc(r.confirmed, func(batch readBatch) bool { return len(batch.reads) == 0 })
}

// failBatches fails and removes the batches that are at least minAgeTicks old.
func (r *Rounds) failBatches(err error, minAgeTicks int) {
	failIfDue := func(batch readBatch) bool {
		if batch.ageTicks >= minAgeTicks {
			failReads(batch.reads, err)
		}
		return batch.ageTicks >= minAgeTicks
	}
	r.confirmed, r.pending = slices.DeleteFunc(r.confirmed, failIfDue), slices.DeleteFunc(r.pending, failIfDue)
}

// refuseReads fails the waiting reads, and new ones until the member can serve again.
func (r *Rounds) refuseReads(err error) {
	r.service.received.Store(nil)
	r.refuseQueuedReads(err)
}

func (r *Rounds) refuseQueuedReads(err error) {
	r.service.queue.setRefusal(err)
	r.failBatches(err, 0)
	r.isServing = false
	failReads(r.service.queue.takeReads(), err)
}

// Tick advances the timeouts by protocol.RaftTickInterval. A member that has applied caughtUpIndex no longer lags.
// silentTicks is the time since the leader's last message.
func (r *Rounds) Tick(isLeader bool, silentTicks int, caughtUpIndex uint64) {
	for _, batches := range [...][]readBatch{r.pending, r.confirmed} {
		for i := range batches {
			batches[i].ageTicks++
		}
	}
	r.failBatches(errReadTimeout, readTimeoutTicks)
	if len(r.pending) > 0 && r.pending[0].ageTicks%readRetryTicks == 0 {
		r.RepeatRound()
	}

	switch {
	case isLeader:
		r.isLagging = false
	// A leader that fails before it has sent its commit index makes all followers wait, and none of them lags.
	case len(r.confirmed) > 0 && r.confirmed[0].ageTicks >= followerLagTicks && silentTicks <= followerLagTicks/2:
		r.isLagging, r.lagIndex = true, r.confirmed[len(r.confirmed)-1].index
	case r.appliedIndex >= max(r.lagIndex, caughtUpIndex):
		r.isLagging = false
	}
}

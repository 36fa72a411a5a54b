package consensus

import (
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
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
	readTimeoutTicks = 2 * ticksPerSecond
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

// readRounds batches reads into ReadIndex rounds. A round also confirms the reads of all earlier ones, because it began
// after they arrived too.
type readRounds struct {
	// nonce keeps the reply to an earlier replica's round from confirming one of this replica.
	nonce, sequence uint64
	// pending and confirmed are ordered from oldest to newest.
	pending, confirmed []readBatch
	// isRoundSent describes the newest pending round.
	isRoundSent bool
	// isLagging holds until the replica has applied lagIndex and whatever has committed since.
	isLagging bool
	lagIndex  uint64
	isServing bool
}

func (r *readRounds) canStartRound() bool {
	return len(r.pending) == 0 || len(r.pending) < maxPendingRounds && time.Since(r.pending[len(r.pending)-1].startTime) >= overlappedRoundInterval
}

func (r *readRounds) addRound(reads []read) {
	if len(reads) > 0 {
		r.sequence++
		r.pending, r.isRoundSent = append(r.pending, readBatch{reads: reads, sequence: r.sequence, startTime: time.Now()}), false
	}
}

func (r *replica) startReadRound() {
	rounds := &r.reads
	switch {
	case r.election.isLeaderSilent():
		r.refuseReads(errNoLeader)
		return
	case rounds.isLagging:
		r.refuseReads(errLagging)
		return
	case !rounds.isServing:
		rounds.isServing = true
		r.node.reads.setRefusal(nil)
	}
	if rounds.canStartRound() {
		rounds.addRound(r.node.reads.takeReads())
	}
	if len(rounds.pending) > 0 && !rounds.isRoundSent && (r.leader == nil || r.isEstablishedLeader()) {
		rounds.isRoundSent = true
		r.requestMemberStates(rounds.sequence)
	}
}

// receiveMemberState adds reply to its round, and confirms the round if that completes it.
func (r *replica) receiveMemberState(reply *consensuspb.ReadIndexReply) {
	rounds := &r.reads
	position := slices.IndexFunc(rounds.pending, func(batch readBatch) bool { return batch.sequence == reply.Sequence })
	if position < 0 || reply.Nonce != rounds.nonce {
		return
	}
	round := &rounds.pending[position]
	round.states = append(round.states, reply.State)
	readIndex := findReadIndex(round.states)
	if readIndex == 0 {
		return
	}
	for _, batch := range rounds.pending[:position+1] {
		r.node.metrics.readRoundSeconds.Observe(time.Since(batch.startTime).Seconds())
		rounds.confirmed = append(rounds.confirmed, readBatch{reads: batch.reads, index: readIndex, startTime: time.Now()})
	}
	rounds.pending = slices.Delete(rounds.pending, 0, position+1)
	r.releaseReads()
}

// releaseReads completes the confirmed reads whose result is already what it will be at their read index.
func (r *replica) releaseReads() {
	for i := range r.reads.confirmed {
		batch := &r.reads.confirmed[i]
		batch.reads = slices.DeleteFunc(batch.reads, func(waiting read) bool {
			isCurrent := batch.index <= r.appliedIndex || !r.unapplied.canChange(waiting.scope, batch.index)
			if isCurrent {
				waiting.callback(nil)
			}
			return isCurrent
		})
		if len(batch.reads) == 0 {
			r.node.metrics.readWaitSeconds.Observe(time.Since(batch.startTime).Seconds())
		}
	}
	r.reads.confirmed = slices.DeleteFunc(r.reads.confirmed, func(batch readBatch) bool { return len(batch.reads) == 0 })
}

// failBatches fails and removes the batches that are at least minAgeTicks old.
func (r *readRounds) failBatches(err error, minAgeTicks int) {
	failIfDue := func(batch readBatch) bool {
		if batch.ageTicks >= minAgeTicks {
			failReads(batch.reads, err)
		}
		return batch.ageTicks >= minAgeTicks
	}
	r.confirmed, r.pending = slices.DeleteFunc(r.confirmed, failIfDue), slices.DeleteFunc(r.pending, failIfDue)
}

// refuseReads fails the waiting reads, and new ones until the replica can serve again.
func (r *replica) refuseReads(err error) {
	r.node.reads.setRefusal(err)
	r.reads.failBatches(err, 0)
	r.reads.isServing = false
	failReads(r.node.reads.takeReads(), err)
}

func (r *replica) tickReads() {
	rounds := &r.reads
	for _, batches := range [...][]readBatch{rounds.pending, rounds.confirmed} {
		for i := range batches {
			batches[i].ageTicks++
		}
	}
	rounds.failBatches(errReadTimeout, readTimeoutTicks)
	if len(rounds.pending) > 0 && rounds.pending[0].ageTicks%readRetryTicks == 0 {
		rounds.isRoundSent = false
	}

	switch {
	case r.leader != nil:
		rounds.isLagging = false
	case len(rounds.confirmed) > 0 && rounds.confirmed[0].ageTicks >= followerLagTicks:
		rounds.isLagging, rounds.lagIndex = true, rounds.confirmed[len(rounds.confirmed)-1].index
	case r.appliedIndex >= max(rounds.lagIndex, r.tickCommitIndex):
		rounds.isLagging = false
	}
}

package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	maxQueuedReads = 1 << 18
	// Reads that arrive during a round share the next one, which starts when that round ends or, on a network with a
	// longer round trip, after overlappedRoundInterval.
	overlappedRoundInterval = time.Millisecond
	maxPendingRounds        = 32
	// Raft drops a ReadIndex silently, so a round is sent again every readRetryTicks.
	readRetryTicks = 4
	// A follower whose reads wait followerLagTicks for Apply refuses reads until it has caught up.
	followerLagTicks = 6
	readTimeoutTicks = 2 * ticksPerSecond
)

var (
	errJoining     = fmt.Errorf("%w: it is starting, stopping or catching up", ErrUnavailable)
	errNoLeader    = fmt.Errorf("%w: it has no leader", ErrUnavailable)
	errLagging     = fmt.Errorf("%w: it lags behind the leader", ErrUnavailable)
	errReadTimeout = fmt.Errorf("%w: the read index was not confirmed and applied in time", ErrUnavailable)
)

// readQueue holds the reads that wait for the next round.
type readQueue struct {
	mutex     sync.Mutex
	callbacks []func(error)
	refusal   error
}

// StartRead calls callback with nil once the state machine reflects everything that was committed before the call
// (R8), or within a bounded time with an error that wraps ErrUnavailable or ErrOverloaded. callback runs within
// StartRead or in the Raft loop, so it must return at once and leave the read itself to another goroutine.
func (n *Node) StartRead(callback func(error)) {
	wasEmpty, err := n.reads.addCallback(callback)
	if err != nil {
		callback(err)
	} else if wasEmpty {
		n.wakeReplica()
	}
}

// WaitForRead is StartRead that waits for the result or for ctx.
func (n *Node) WaitForRead(ctx context.Context) error {
	result := make(chan error, 1)
	n.StartRead(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *readQueue) addCallback(callback func(error)) (wasEmpty bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.refusal != nil {
		return false, q.refusal
	}
	if len(q.callbacks) >= maxQueuedReads {
		return false, ErrOverloaded
	}
	q.callbacks = append(q.callbacks, callback)
	return len(q.callbacks) == 1, nil
}

func (q *readQueue) takeBatch() readBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := readBatch{callbacks: q.callbacks}
	q.callbacks = nil
	return batch
}

func (q *readQueue) setRefusal(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refusal = err
}

// readBatch holds the reads that arrived before one round began.
type readBatch struct {
	callbacks []func(error)
	// context identifies a pending round, and index is set once it is confirmed.
	context []byte
	index   uint64
	// startTime and ageTicks count from the start of the round, and again from its confirmation.
	startTime time.Time
	ageTicks  int
}

func (b readBatch) complete(err error) {
	for _, callback := range b.callbacks {
		callback(err)
	}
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

func (r *readRounds) addRound(batch readBatch) {
	if len(batch.callbacks) > 0 {
		r.sequence++
		batch.context = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), r.nonce), r.sequence)
		batch.startTime = time.Now()
		r.pending, r.isRoundSent = append(r.pending, batch), false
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
		rounds.addRound(r.node.reads.takeBatch())
	}
	// A sole voter answers ReadIndex from its commit index even before it has committed an entry of its term.
	if len(rounds.pending) > 0 && !rounds.isRoundSent && (r.leader == nil || r.isEstablishedLeader()) {
		rounds.isRoundSent = true
		r.raft.ReadIndex(rounds.pending[len(rounds.pending)-1].context)
	}
}

func (r *replica) confirmReadRound(state raft.ReadState) {
	rounds := &r.reads
	count := 1 + slices.IndexFunc(rounds.pending, func(batch readBatch) bool { return bytes.Equal(batch.context, state.RequestCtx) })
	for _, batch := range rounds.pending[:count] {
		r.node.metrics.readRoundSeconds.Observe(time.Since(batch.startTime).Seconds())
		rounds.confirmed = append(rounds.confirmed, readBatch{callbacks: batch.callbacks, index: state.Index, startTime: time.Now()})
	}
	rounds.pending = slices.Delete(rounds.pending, 0, count)
	r.releaseReads()
}

func (r *replica) releaseReads() {
	completeOldestBatches(&r.reads.confirmed, nil, func(batch readBatch) bool {
		isApplied := batch.index <= r.appliedIndex
		if isApplied {
			r.node.metrics.readWaitSeconds.Observe(time.Since(batch.startTime).Seconds())
		}
		return isApplied
	})
}

// completeOldestBatches completes and removes the oldest batches for as long as isDue accepts them.
func completeOldestBatches(batches *[]readBatch, err error, isDue func(readBatch) bool) {
	count := 0
	for ; count < len(*batches) && isDue((*batches)[count]); count++ {
		(*batches)[count].complete(err)
	}
	*batches = slices.Delete(*batches, 0, count)
}

func (r *readRounds) failBatches(err error, isDue func(readBatch) bool) {
	completeOldestBatches(&r.confirmed, err, isDue)
	completeOldestBatches(&r.pending, err, isDue)
}

// refuseReads fails the waiting reads, and new ones until the replica can serve again.
func (r *replica) refuseReads(err error) {
	r.node.reads.setRefusal(err)
	r.reads.failBatches(err, func(readBatch) bool { return true })
	r.reads.isServing = false
	r.node.reads.takeBatch().complete(err)
}

func (r *replica) tickReads() {
	rounds := &r.reads
	for _, batches := range [...][]readBatch{rounds.pending, rounds.confirmed} {
		for i := range batches {
			batches[i].ageTicks++
		}
	}
	rounds.failBatches(errReadTimeout, func(batch readBatch) bool { return batch.ageTicks >= readTimeoutTicks })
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

package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
)

const (
	maxQueuedReads = 1 << 18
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
	// index is set once the round is confirmed.
	index uint64
	// ageTicks counts from the start of the round, and again from its confirmation.
	ageTicks int
}

func (b readBatch) complete(err error) {
	for _, callback := range b.callbacks {
		callback(err)
	}
}

// readRounds runs one ReadIndex round at a time, so the reads that arrive during a round share the next.
type readRounds struct {
	// nonce keeps the reply to an earlier replica's round from confirming one of this replica.
	nonce, sequence uint64
	current         readBatch
	isRoundSent     bool
	confirmed       []readBatch
	// isLagging holds until the replica has applied lagIndex and whatever has committed since.
	isLagging bool
	lagIndex  uint64
	isServing bool
}

func (r *readRounds) encodeContext() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), r.nonce), r.sequence)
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
	if len(rounds.current.callbacks) == 0 {
		rounds.current, rounds.isRoundSent = r.node.reads.takeBatch(), false
		rounds.sequence++
	}
	// A sole voter answers ReadIndex from its commit index even before it has committed an entry of its term.
	if len(rounds.current.callbacks) > 0 && !rounds.isRoundSent && (r.leader == nil || r.isEstablishedLeader()) {
		rounds.isRoundSent = true
		r.raft.ReadIndex(rounds.encodeContext())
	}
}

func (r *replica) confirmReadRound(state raft.ReadState) {
	rounds := &r.reads
	if len(rounds.current.callbacks) > 0 && bytes.Equal(state.RequestCtx, rounds.encodeContext()) {
		rounds.confirmed = append(rounds.confirmed, readBatch{callbacks: rounds.current.callbacks, index: state.Index})
		rounds.current = readBatch{}
		r.releaseReads()
	}
}

func (r *replica) releaseReads() {
	r.reads.completeConfirmed(nil, func(batch readBatch) bool { return batch.index <= r.appliedIndex })
}

// completeConfirmed completes the oldest confirmed batches for as long as isDue accepts them.
func (r *readRounds) completeConfirmed(err error, isDue func(readBatch) bool) {
	count := 0
	for ; count < len(r.confirmed) && isDue(r.confirmed[count]); count++ {
		r.confirmed[count].complete(err)
	}
	r.confirmed = slices.Delete(r.confirmed, 0, count)
}

// refuseReads fails the waiting reads, and new ones until the replica can serve again.
func (r *replica) refuseReads(err error) {
	r.node.reads.setRefusal(err)
	r.reads.completeConfirmed(err, func(readBatch) bool { return true })
	r.reads.current.complete(err)
	r.reads.current, r.reads.isServing = readBatch{}, false
	r.node.reads.takeBatch().complete(err)
}

func (r *replica) tickReads() {
	rounds := &r.reads
	rounds.current.ageTicks++
	if rounds.current.ageTicks >= readTimeoutTicks {
		rounds.current.complete(errReadTimeout)
		rounds.current = readBatch{}
	} else if rounds.current.ageTicks%readRetryTicks == 0 {
		rounds.isRoundSent = false
	}
	for i := range rounds.confirmed {
		rounds.confirmed[i].ageTicks++
	}
	rounds.completeConfirmed(errReadTimeout, func(batch readBatch) bool { return batch.ageTicks >= readTimeoutTicks })

	switch {
	case r.leader != nil:
		rounds.isLagging = false
	case len(rounds.confirmed) > 0 && rounds.confirmed[0].ageTicks >= followerLagTicks:
		rounds.isLagging, rounds.lagIndex = true, rounds.confirmed[len(rounds.confirmed)-1].index
	case r.appliedIndex >= max(rounds.lagIndex, r.tickCommitIndex):
		rounds.isLagging = false
	}
}

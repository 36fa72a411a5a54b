package readindex

import (
	"errors"
	"fmt"
	"sync"
)

const maxQueuedReads = 1 << 18

var (
	// ErrUnavailable is wrapped by the error of a read that this member cannot serve now. Another member may.
	ErrUnavailable = errors.New("coordinator cannot serve linearizable reads")
	// ErrQueueFull means that too many reads wait for the next round.
	ErrQueueFull = fmt.Errorf("%d reads are queued", maxQueuedReads)

	errJoining     = fmt.Errorf("%w: it is starting, stopping or catching up", ErrUnavailable)
	errNoLeader    = fmt.Errorf("%w: it has no leader", ErrUnavailable)
	errLagging     = fmt.Errorf("%w: it lags behind the leader", ErrUnavailable)
	errReadTimeout = fmt.Errorf("%w: the read index was not confirmed and applied in time", ErrUnavailable)
)

type read struct {
	scope    Scope
	callback func(error)
}

func failReads(reads []read, err error) {
	for _, failed := range reads {
		failed.callback(err)
	}
}

// readQueue holds the reads that wait for the next round.
type readQueue struct {
	mutex   sync.Mutex
	reads   []read
	refusal error
}

func (q *readQueue) addRead(added read) (wasEmpty bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.refusal != nil {
		return false, q.refusal
	}
	if len(q.reads) >= maxQueuedReads {
		return false, ErrQueueFull
	}
	q.reads = append(q.reads, added)
	return len(q.reads) == 1, nil
}

func (q *readQueue) takeReads() []read {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	reads := q.reads
	q.reads = make([]read, 0, len(reads))
	return reads
}

func (q *readQueue) setRefusal(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refusal = err
}

package consensus

import (
	"context"
	"fmt"
	"sync"

	"github.com/zalvora/zalstore/internal/base/faulthook"
)

const maxQueuedReads = 1 << 18

var (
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

// StartRead calls callback with nil once scope reflects everything that was committed before the call (R8), or within
// a bounded time with an error that wraps ErrUnavailable or ErrOverloaded. callback runs within StartRead or in the
// Raft loop, so it must return at once and leave the read itself to another goroutine.
func (n *Node) StartRead(scope Scope, callback func(error)) {
	if faulthook.IsPlanted(faulthook.LookupWithoutReadIndex) {
		callback(nil)
		return
	}
	wasEmpty, err := n.reads.addRead(read{scope, callback})
	if err != nil {
		callback(err)
	} else if wasEmpty {
		n.wakeReplica()
	}
}

// WaitForRead is StartRead of WholeState that waits for the result or for ctx.
func (n *Node) WaitForRead(ctx context.Context) error {
	result := make(chan error, 1)
	n.StartRead(WholeState, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *readQueue) addRead(added read) (wasEmpty bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.refusal != nil {
		return false, q.refusal
	}
	if len(q.reads) >= maxQueuedReads {
		return false, ErrOverloaded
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

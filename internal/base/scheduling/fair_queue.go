package scheduling

import "time"

// waiter is a request in a StartQueue.
type waiter struct {
	arrivalTime time.Time
	// releasedCount is that of the StartQueue at arrivalTime.
	releasedCount int64
	released      chan struct{}
}

// fairQueue has one FIFO queue per caller, and serves those round-robin. The zero value is empty.
type fairQueue struct {
	byCaller map[uint64][]*waiter
	// callerIDs holds the keys of byCaller in the order of service.
	callerIDs []uint64
}

func (q *fairQueue) isEmpty() bool {
	return len(q.callerIDs) == 0
}

func (q *fairQueue) push(callerID uint64, added *waiter) {
	if q.byCaller == nil {
		q.byCaller = map[uint64][]*waiter{}
	}
	waiters := q.byCaller[callerID]
	if len(waiters) == 0 {
		q.callerIDs = append(q.callerIDs, callerID)
	}
	q.byCaller[callerID] = append(waiters, added)
}

// pop requires a queue that is not empty.
func (q *fairQueue) pop() *waiter {
	callerID := q.callerIDs[0]
	q.callerIDs = q.callerIDs[1:]
	waiters := q.byCaller[callerID]
	if len(waiters) == 1 {
		delete(q.byCaller, callerID)
	} else {
		q.byCaller[callerID], q.callerIDs = waiters[1:], append(q.callerIDs, callerID)
	}
	return waiters[0]
}

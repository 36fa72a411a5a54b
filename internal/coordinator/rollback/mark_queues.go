package rollback

import (
	"sync"

	"github.com/zalvora/zalstore/internal/protocol"
)

// maxMarkSyncFailures is the number of consecutive failed calls after which no write waits for a volume. The calls
// continue, and the first one that succeeds makes writes wait again.
const maxMarkSyncFailures = 10

type markCallResult int

const (
	markCallSucceeded markCallResult = iota
	markCallFailed
	// markCallSkipped means that the leader has no mark for the volume, which is not the volume's failure.
	markCallSkipped
	// markCallVolumeDown means that the volume is not live. Its failures are forgotten, so that writes wait for its mark
	// from its return on.
	markCallVolumeDown
)

// markWaiter is a write that waits for the marks of some volumes.
type markWaiter struct {
	// missingCount is the number of durable marks that it still needs, and pendingCount that of its unfinished calls.
	missingCount, pendingCount int
	// index is at least that of the write's log entry.
	index uint64
	done  func()
}

// countResult returns true for the one result that ends the wait.
func (w *markWaiter) countResult(isDurable bool) (isDone bool) {
	if w.missingCount == 0 {
		return false
	}
	if isDurable {
		w.missingCount--
	}
	if w.pendingCount--; w.pendingCount == 0 {
		w.missingCount = 0
	}
	return w.missingCount == 0
}

// markQueue holds the writes that wait for one volume, to which at most one call is in progress.
type markQueue struct {
	// waiters are in order of arrival. The first callWaiterCount arrived before the present call took its mark.
	waiters         []*markWaiter
	callWaiterCount int
	// sentIndex is the index of the present call's mark, or 0.
	sentIndex uint64
	// isActive means that a call is due or in progress.
	isActive     bool
	failureCount int
}

// markQueues lets concurrent writes share a call of protocol.MethodSyncMark to each volume (R20). A successful call
// ends the wait of each write that preceded it or whose entry its mark covers. It is safe for concurrent use.
type markQueues struct {
	mutex  sync.Mutex
	queues map[protocol.VolumeID]*markQueue
	// dueVolumeIDs need a call. hasStarter means that a goroutine will call takeDueVolumes again.
	dueVolumeIDs []protocol.VolumeID
	hasStarter   bool
}

// addWaiter has done called once requiredCount of volumeIDs have a mark at or after index, or all of their calls have
// ended. If needsStarter, the caller must have runRounds called.
func (q *markQueues) addWaiter(
	volumeIDs []protocol.VolumeID, requiredCount int, index uint64, done func(),
) (needsStarter bool) {
	waiter := &markWaiter{missingCount: requiredCount, index: index, done: done}
	q.mutex.Lock()
	for _, id := range volumeIDs {
		queue := q.getQueue(id)
		if !queue.isActive {
			queue.isActive, q.dueVolumeIDs = true, append(q.dueVolumeIDs, id)
		}
		if queue.failureCount < maxMarkSyncFailures {
			queue.waiters = append(queue.waiters, waiter)
			waiter.pendingCount++
		} else {
			queue.waiters = append(queue.waiters, &markWaiter{index: index}) // It only causes the call.
		}
	}
	isDone := waiter.pendingCount == 0
	needsStarter = q.claimStarter()
	q.mutex.Unlock()
	if isDone {
		done()
	}
	return needsStarter
}

// listFailingVolumes returns the volumes for which no write waits.
func (q *markQueues) listFailingVolumes() (volumeIDs []protocol.VolumeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for id, queue := range q.queues {
		if queue.failureCount >= maxMarkSyncFailures {
			volumeIDs = append(volumeIDs, id)
		}
	}
	return volumeIDs
}

// claimStarter reports whether the caller has to take the due volumes. It requires the mutex.
func (q *markQueues) claimStarter() bool {
	needsStarter := len(q.dueVolumeIDs) > 0 && !q.hasStarter
	q.hasStarter = q.hasStarter || needsStarter
	return needsStarter
}

// getQueue requires the mutex.
func (q *markQueues) getQueue(id protocol.VolumeID) *markQueue {
	queue := q.queues[id]
	if queue == nil {
		if q.queues == nil {
			q.queues = map[protocol.VolumeID]*markQueue{}
		}
		queue = &markQueue{}
		q.queues[id] = queue
	}
	return queue
}

func (q *markQueues) takeDueVolumes() (volumeIDs []protocol.VolumeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	volumeIDs, q.dueVolumeIDs = q.dueVolumeIDs, nil
	q.hasStarter = len(volumeIDs) > 0
	return volumeIDs
}

// beginCall must precede the call's IssueMark.
func (q *markQueues) beginCall(id protocol.VolumeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[id]
	queue.callWaiterCount, queue.sentIndex = len(queue.waiters), 0
}

func (q *markQueues) setSentIndex(id protocol.VolumeID, index uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queues[id].sentIndex = index
}

// finishCall passes result to the waiters. The volume is due again if some remain. needsStarter is as in addWaiter.
func (q *markQueues) finishCall(id protocol.VolumeID, result markCallResult) (needsStarter bool) {
	var storage [16]*markWaiter
	ended := storage[:0]
	q.mutex.Lock()
	queue, isDurable := q.queues[id], result == markCallSucceeded
	if isDurable || result == markCallVolumeDown {
		queue.failureCount = 0
	} else if result == markCallFailed {
		queue.failureCount++
	}
	remaining := queue.waiters[:0]
	for position, waiter := range queue.waiters {
		// After a failure, the later waiters would otherwise wait for a second timeout.
		if isDurable && position >= queue.callWaiterCount && waiter.index > queue.sentIndex {
			remaining = append(remaining, waiter)
		} else if waiter.countResult(isDurable) {
			ended = append(ended, waiter)
		}
	}
	clear(queue.waiters[len(remaining):])
	if queue.waiters, queue.isActive = remaining, len(remaining) > 0; queue.isActive {
		q.dueVolumeIDs = append(q.dueVolumeIDs, id)
	}
	needsStarter = q.claimStarter()
	q.mutex.Unlock()
	for _, waiter := range ended {
		waiter.done()
	}
	return needsStarter
}

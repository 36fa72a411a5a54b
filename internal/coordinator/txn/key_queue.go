package txn

import (
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// baseStallTimeout doubles with each retry of a request, so that a slow writer of a hot key does not starve (R4).
	baseStallTimeout = 100 * time.Millisecond
	maxDoublingCount = 5
)

func computeStallTimeout(retryCount uint32) time.Duration {
	return baseStallTimeout << min(retryCount, maxDoublingCount)
}

// waitingCommand is a command that would overtake an earlier write of its key if it were proposed now.
type waitingCommand struct {
	command     proposer.EncodedCommand
	callback    proposer.Callback
	arrivalTime time.Time
}

func newWaitingCommand(command proposer.EncodedCommand, callback proposer.Callback) waitingCommand {
	return waitingCommand{command: command, callback: callback, arrivalTime: time.Now()}
}

// queueName is a key, a bucket if key is empty, or an upload if uploadID is not 0.
type queueName struct {
	bucket, key string
	uploadID    uint64
}

func getQueueName(owner *protocol.Owner) queueName {
	return queueName{bucket: owner.GetBucket(), key: owner.GetKey(), uploadID: owner.GetUploadId()}
}

// keyQueue orders the proposals for one key. It exists while it has a transaction or a position.
//
// A mutation aborts whatever was prepared before it applies, so no transaction begins behind a position. Puts and
// mutations of a busy key therefore take turns in batches, and neither starves.
type keyQueue struct {
	name queueName
	// transactions are those without a proposed decision, in Prepare order.
	transactions []*transaction
	// positions follow all transactions.
	positions []*position
	// deferredBegins join the queue when positions is empty, and deferredPositions follow them.
	deferredBegins    []deferredBegin
	deferredPositions []*position
	// isWatched is set while the queue is in Manager.watchedQueues.
	isWatched bool
	// dueTick is the queue's valid entry in Manager.scheduledQueues, or 0.
	dueTick uint64
}

// listStalled returns the leading entries that have kept a successor waiting for their stall timeout. Unless the
// queue changes, no other entry stalls within remainingTime.
func (q *keyQueue) listStalled() (transactions []*transaction, positions []*position, remainingTime time.Duration) {
	// longestWait is negative while no successor waits.
	longestWait, remainingTime := -positionTimeout, positionTimeout
	if len(q.deferredBegins) > 0 {
		longestWait = time.Since(q.deferredBegins[0].arrivalTime)
	}
	for _, entry := range slices.Backward(q.positions) {
		switch {
		case entry.hasMutation():
			longestWait = max(longestWait, time.Since(entry.mutation.arrivalTime))
		case longestWait >= entry.stallTimeout || time.Since(entry.grantTime) >= positionTimeout:
			positions = append(positions, entry)
		default:
			remainingTime = min(remainingTime, entry.stallTimeout-longestWait,
				positionTimeout-time.Since(entry.grantTime))
		}
	}
	for _, txn := range slices.Backward(q.transactions) {
		switch {
		case len(txn.waitingCommits) > 0:
			longestWait = max(longestWait, time.Since(txn.waitingCommits[0].arrivalTime))
		case longestWait >= txn.stallTimeout:
			transactions = append(transactions, txn)
		default:
			// Those behind txn stay in the queue, or their commits could overtake it.
			transactions = transactions[:0]
			remainingTime = min(remainingTime, txn.stallTimeout-longestWait)
		}
	}
	return transactions, positions, remainingTime
}

// canStall reports whether time alone can change the queue. A deferred entry implies a position.
func (q *keyQueue) canStall() bool {
	return len(q.positions) > 0 ||
		slices.ContainsFunc(q.transactions, func(txn *transaction) bool { return len(txn.waitingCommits) > 0 })
}

// watchQueue has the next tick examine a queue whose entries may stall sooner than they did.
func (m *Manager) watchQueue(queue *keyQueue) {
	if !queue.isWatched {
		queue.isWatched, queue.dueTick = true, 0
		m.watchedQueues = append(m.watchedQueues, queue)
	}
}

func (t *transaction) hasPredecessor() bool {
	return t.queue != nil && t.queue.transactions[0] != t
}

func (m *Manager) getOrCreateQueue(name queueName) *keyQueue {
	queue := m.queues[name]
	if queue == nil {
		queue = &keyQueue{name: name}
		m.queues[name] = queue
	}
	return queue
}

// enqueueOnKey appends txn to its key's queue, if it takes the key's lock.
func (m *Manager) enqueueOnKey(txn *transaction) {
	if _, takesLock := state.GetLockName(txn.prepare); takesLock {
		txn.queue = m.getOrCreateQueue(getQueueName(txn.prepare.Write.Owner))
		txn.queue.transactions = append(txn.queue.transactions, txn)
	}
}

// releaseKey removes txn from its queue, if it is in one, and proposes the commands that no longer have to wait.
func (m *Manager) releaseKey(txn *transaction) {
	if queue := txn.queue; queue != nil {
		m.dequeueTransaction(txn)
		m.advanceQueue(queue)
	}
}

// advanceQueue proposes the commands at the head of queue, admits what was deferred, and drops an empty queue.
func (m *Manager) advanceQueue(queue *keyQueue) {
	if queue.dueTick != 0 {
		m.watchQueue(queue)
	}
	for len(queue.transactions) > 0 && len(queue.transactions[0].waitingCommits) > 0 {
		m.dequeueTransaction(queue.transactions[0])
	}
	m.proposeLeadingMutations(queue)
	if len(queue.positions) == 0 && len(queue.deferredBegins) > 0 {
		m.admitDeferred(queue)
		m.proposeLeadingMutations(queue) // Every Begin may have been refused.
	}
	if len(queue.transactions) == 0 && len(queue.positions) == 0 {
		delete(m.queues, queue.name)
	}
}

func (m *Manager) dequeueTransaction(txn *transaction) {
	queue := txn.queue
	if index := slices.Index(queue.transactions, txn); index > 0 {
		queue.transactions = slices.Delete(queue.transactions, index, index+1)
	} else {
		queue.transactions[0] = nil
		queue.transactions = queue.transactions[1:]
	}
	for _, commit := range txn.waitingCommits {
		m.proposeInGroup(commit.command, commit.callback)
	}
	txn.queue, txn.waitingCommits = nil, nil
}

// advanceWatchedQueues removes the stalled entries. A position is then void. A transaction stays in doubt: the
// successor aborts it when it applies, and it can still commit if that fails. Only the queues that have changed or
// are due cost time.
func (m *Manager) advanceWatchedQueues() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tickCount++
	for _, queue := range m.scheduledQueues[m.tickCount] {
		if queue.dueTick == m.tickCount {
			m.watchQueue(queue)
		}
	}
	delete(m.scheduledQueues, m.tickCount)
	queues := m.watchedQueues
	m.watchedQueues = nil
	for _, queue := range queues {
		transactions, positions, remainingTime := queue.listStalled()
		for _, txn := range transactions {
			m.releaseKey(txn)
		}
		for _, entry := range positions {
			m.voidPosition(entry)
		}
		queue.isWatched = false
		switch {
		case !queue.canStall():
		case len(transactions)+len(positions) > 0 || remainingTime < 2*tickInterval:
			m.watchQueue(queue)
		default:
			queue.dueTick = m.tickCount + uint64(remainingTime/tickInterval)
			m.scheduledQueues[queue.dueTick] = append(m.scheduledQueues[queue.dueTick], queue)
		}
	}
}

// releaseAllKeys submits the commands that still wait when the term has ended, so that their callbacks get the refusal.
// No queue can form afterwards, because every Prepare and every request for a position is refused too.
func (m *Manager) releaseAllKeys() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasTermEnded = true
	for _, queue := range m.queues {
		for len(queue.transactions)+len(queue.positions) > 0 {
			if len(queue.transactions) > 0 {
				m.releaseKey(queue.transactions[0])
			} else {
				m.voidPosition(queue.positions[0])
			}
		}
	}
}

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

// waitingCommand is a command that would abort an earlier transaction on its key if it were proposed now.
type waitingCommand struct {
	command     *protocol.Command
	callback    proposer.Callback
	arrivalTime time.Time
}

func newWaitingCommand(command *protocol.Command, callback proposer.Callback) waitingCommand {
	return waitingCommand{command: command, callback: callback, arrivalTime: time.Now()}
}

// keyQueue orders the proposals for one key. It exists while transactions is not empty.
type keyQueue struct {
	key state.ObjectName
	// transactions are those without a proposed decision, in Prepare order.
	transactions []*transaction
	// mutations follow all transactions, even later ones, because they abort whatever was prepared before they apply.
	mutations []waitingCommand
}

// listStalled returns the leading transactions that have kept a command waiting for their stall timeout.
func (q *keyQueue) listStalled() []*transaction {
	var stalled []*transaction
	var longestWait time.Duration
	if len(q.mutations) > 0 {
		longestWait = time.Since(q.mutations[0].arrivalTime)
	}
	for _, txn := range slices.Backward(q.transactions) {
		switch {
		case len(txn.waitingCommits) > 0:
			longestWait = max(longestWait, time.Since(txn.waitingCommits[0].arrivalTime))
		case longestWait >= txn.stallTimeout:
			stalled = append(stalled, txn)
		default:
			// Those behind txn keep their position, or their commits could overtake it.
			stalled = stalled[:0]
		}
	}
	return stalled
}

func (t *transaction) hasPredecessor() bool {
	return t.queue != nil && t.queue.transactions[0] != t
}

// enqueueOnKey appends txn to its key's queue, if it takes the key's lock.
func (m *Manager) enqueueOnKey(txn *transaction) {
	key, takesLock := state.GetLockName(txn.prepare)
	if !takesLock {
		return
	}
	txn.queue = m.queues[key]
	if txn.queue == nil {
		txn.queue = &keyQueue{key: key}
		m.queues[key] = txn.queue
	}
	txn.queue.transactions = append(txn.queue.transactions, txn)
}

// releaseKey removes txn from its queue, if it is in one, and proposes the commands that no longer have to wait.
func (m *Manager) releaseKey(txn *transaction) {
	queue := txn.queue
	if queue == nil {
		return
	}
	m.dequeueTransaction(txn)
	for len(queue.transactions) > 0 && len(queue.transactions[0].waitingCommits) > 0 {
		m.dequeueTransaction(queue.transactions[0])
	}
	if len(queue.transactions) == 0 {
		delete(m.queues, queue.key)
		for _, mutation := range queue.mutations {
			m.config.Proposer.Submit(mutation.command, mutation.callback)
		}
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
		m.config.Proposer.Submit(commit.command, txn.suspendTimeout(commit.callback))
	}
	txn.queue, txn.waitingCommits = nil, nil
}

// advanceAllQueues removes stalled transactions from their queues. They stay in doubt: the successor aborts them when
// it applies, and they can still commit if it fails.
func (m *Manager) advanceAllQueues() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, queue := range m.queues {
		for _, txn := range queue.listStalled() {
			m.releaseKey(txn)
		}
	}
}

// releaseAllKeys submits the commands that still wait when the term has ended, so that their callbacks get the refusal.
// No queue can form afterwards, because every Prepare is refused too.
func (m *Manager) releaseAllKeys() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, queue := range m.queues {
		for len(queue.transactions) > 0 {
			m.releaseKey(queue.transactions[0])
		}
	}
}

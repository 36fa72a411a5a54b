package txn

import (
	"sync"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
)

const keepaliveTimeoutTicks = uint64(protocol.KeepaliveTimeout / tickInterval)

// keepaliveTimer is the keepalive timeout of one transaction. keepaliveTimers.mutex guards it.
type keepaliveTimer struct {
	// The timer runs while isInDoubt is set and activeStepCount is 0.
	isInDoubt bool
	// activeStepCount counts the proposals, waiting commits, polls and copies in progress.
	activeStepCount int
	startTick       uint64
	previous, next  *transaction

	// needsDecision is set when a poll starts, and cleared by any decision.
	needsDecision bool
	// hasExpired is set when the timeout starts a poll, and cleared by a keepalive.
	hasExpired bool
}

func (t *keepaliveTimer) isRunning() bool {
	return t.isInDoubt && t.activeStepCount == 0
}

// keepaliveTimers lists the running timers in the order of their expiry, so a tick visits only those that expire. It
// counts ticks instead of reading the clock, so a pause of the leader expires nothing.
type keepaliveTimers struct {
	// mutex is ordered after Manager.mutex, and is never held across a proposal.
	mutex       sync.Mutex
	tickCount   uint64
	first, last *transaction
}

// updateTimer calls change, and then restarts the timer of txn if it runs. The caller holds the mutex.
func (k *keepaliveTimers) updateTimer(txn *transaction, change func(*keepaliveTimer)) {
	timer := &txn.timer
	if timer.isRunning() {
		k.linkTransactions(timer.previous, timer.next)
		timer.previous, timer.next = nil, nil
	}
	change(timer)
	if timer.isRunning() {
		timer.startTick = k.tickCount
		k.linkTransactions(k.last, txn)
		k.last = txn
	}
}

// linkTransactions makes previous and next adjacent. nil stands for an end of the list.
func (k *keepaliveTimers) linkTransactions(previous, next *transaction) {
	if previous == nil {
		k.first = next
	} else {
		previous.timer.next = next
	}
	if next == nil {
		k.last = previous
	} else {
		next.timer.previous = previous
	}
}

// beginStep suspends the timer of txn until endStep. A poll in progress then leaves txn undecided.
func (k *keepaliveTimers) beginStep(txn *transaction) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.updateTimer(txn, func(timer *keepaliveTimer) { timer.activeStepCount++; timer.needsDecision = false })
}

func (k *keepaliveTimers) endStep(txn *transaction) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.updateTimer(txn, func(timer *keepaliveTimer) { timer.activeStepCount-- })
}

// suspendTimer begins a step that ends when the result, which wraps callback, is called.
func (k *keepaliveTimers) suspendTimer(txn *transaction, callback proposer.Callback) proposer.Callback {
	k.beginStep(txn)
	return func(outcome *protocol.Outcome, err error) {
		k.endStep(txn)
		callback(outcome, err)
	}
}

// beginPollStep requires the mutex.
func (k *keepaliveTimers) beginPollStep(txn *transaction, hasExpired bool) {
	k.updateTimer(txn, func(timer *keepaliveTimer) {
		timer.activeStepCount++
		timer.needsDecision, timer.hasExpired = true, hasExpired
	})
}

// takeExpired counts one tick, and begins the step of a poll for each transaction that it returns.
func (k *keepaliveTimers) takeExpired() (expired []*transaction) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.tickCount++
	for k.first != nil && k.tickCount-k.first.timer.startTick >= keepaliveTimeoutTicks {
		expired = append(expired, k.first)
		k.beginPollStep(k.first, true)
	}
	return expired
}

// takeInherited begins the step of a poll for each running timer of a transaction that was prepared before term.
func (k *keepaliveTimers) takeInherited(term uint64) (inherited []*transaction) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for txn := k.first; txn != nil; txn = txn.timer.next {
		if preparedTerm, _ := protocol.SplitTransactionID(txn.prepare.TransactionId); preparedTerm < term {
			inherited = append(inherited, txn)
		}
	}
	for _, txn := range inherited {
		k.beginPollStep(txn, false)
	}
	return inherited
}

func (k *keepaliveTimers) getPollState(txn *transaction) (needsDecision, hasExpired bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return txn.timer.isInDoubt && txn.timer.needsDecision, txn.timer.hasExpired
}

// Keepalive restarts the keepalive timeout of the given transactions. It does not take the manager's mutex.
func (m *Manager) Keepalive(ids []protocol.TransactionID) {
	m.timers.mutex.Lock()
	defer m.timers.mutex.Unlock()
	for _, id := range ids {
		if txn := m.transactions[id]; txn != nil {
			m.timers.updateTimer(txn, func(timer *keepaliveTimer) {
				if timer.hasExpired {
					timer.needsDecision, timer.hasExpired = false, false
				}
			})
		}
	}
}

// setInDoubt adds txn to the manager's transactions or removes it. The caller holds the manager's mutex.
func (m *Manager) setInDoubt(txn *transaction, isInDoubt bool) {
	m.timers.mutex.Lock()
	defer m.timers.mutex.Unlock()
	if isInDoubt {
		m.transactions[txn.prepare.TransactionId] = txn
	} else {
		delete(m.transactions, txn.prepare.TransactionId)
	}
	m.transactionCount.Store(int64(len(m.transactions)))
	m.timers.updateTimer(txn, func(timer *keepaliveTimer) { timer.isInDoubt = isInDoubt })
}

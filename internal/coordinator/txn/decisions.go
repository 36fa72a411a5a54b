package txn

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata/state"
)

// decisionQueue keeps Apply, which limits the commit rate, from waiting for the manager's mutex and from doing its
// bookkeeping. maxTransactionCount bounds the queue, because a transaction counts until it is consumed.
type decisionQueue struct {
	wakeup  async.Signal
	mutex   sync.Mutex
	batches [][]state.Decision
}

func (q *decisionQueue) takeBatches() (batches [][]state.Decision) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches, q.batches = q.batches, nil
	return batches
}

// ApplyDecisions has Run end the transactions of decisions, which it retains, and send the outcomes to their volumes.
func (m *Manager) ApplyDecisions(decisions []state.Decision) {
	m.applied.mutex.Lock()
	m.applied.batches = append(m.applied.batches, decisions)
	m.applied.mutex.Unlock()
	m.applied.wakeup.Notify()
}

func (m *Manager) consumeDecisions(ctx context.Context) {
	for isLastRound := false; !isLastRound; {
		select {
		case <-m.applied.wakeup:
		case <-ctx.Done():
			isLastRound = true
		}
		for _, decisions := range m.applied.takeBatches() {
			for _, beginTime := range m.endTransactions(decisions) {
				m.config.PutDuration.Observe(time.Since(beginTime).Seconds())
			}
			m.recordOutcomes(decisions)
		}
	}
}

// endTransactions returns the begin times of the puts that have committed.
func (m *Manager) endTransactions(decisions []state.Decision) []time.Time {
	beginTimes := make([]time.Time, 0, len(decisions))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, decision := range decisions {
		if txn := m.transactions[decision.Prepare.TransactionId]; txn != nil {
			m.removeTransaction(txn)
			if decision.IsCommitted && !txn.beginTime.IsZero() {
				beginTimes = append(beginTimes, txn.beginTime)
			}
		}
	}
	return beginTimes
}

func (m *Manager) recordOutcomes(decisions []state.Decision) {
	volumes := m.config.GetVolumes()
	m.outcomesMutex.Lock()
	defer m.outcomesMutex.Unlock()
	for _, decision := range decisions {
		m.unsent.addDecision(decision)
		if decision.IsCommitted {
			m.recentCommits.addCommit(decision.Prepare, volumes)
		}
	}
}

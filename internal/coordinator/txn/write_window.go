package txn

import (
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// A read and a write of a socket cost the leader more than the rest of a put, so a busy leader has its clients batch
// Begin and Commit. The window is proportional to the transactions in progress. It is therefore a fraction of their
// duration that depends only on the rate: 1% at 1,000 puts per second (journal/batched-commits.md).
const (
	minBatchedTransactionCount = 96
	writeWindowPerTransaction  = 10 * time.Microsecond
)

// GetWriteWindow returns for how long a call of Begin or Commit should wait to share a write with others.
func (m *Manager) GetWriteWindow() time.Duration {
	count := m.transactionCount.Load()
	if count < minBatchedTransactionCount {
		return 0
	}
	return min(time.Duration(count)*writeWindowPerTransaction, protocol.MaxWriteWindow)
}

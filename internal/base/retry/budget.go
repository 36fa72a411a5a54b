package retry

import "sync/atomic"

const (
	successesPerRetry = 10
	maxRetryBurst     = 100
)

// Budget limits optional retries to a burst plus a fixed fraction of the successful operations. The zero value is a
// full budget.
type Budget struct {
	// debt is the number of successes that would refill the budget.
	debt atomic.Int64
}

// RecordSuccess refills the budget by a fraction of a retry.
func (b *Budget) RecordSuccess() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// TryRetry takes one retry from the budget and reports whether there was one.
func (b *Budget) TryRetry() bool {
	if b.debt.Add(successesPerRetry) > maxRetryBurst*successesPerRetry {
		b.debt.Add(-successesPerRetry)
		return false
	}
	return true
}

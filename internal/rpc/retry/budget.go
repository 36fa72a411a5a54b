package retry

import "sync/atomic"

const (
	tokensPerRetry = 10
	maxRetryBurst  = 100
)

// Budget limits optional retries to a burst plus a fixed fraction of the successful operations. The zero value is a
// full budget.
type Budget struct {
	// usedTokenCount rises by tokensPerRetry with each retry, and falls by 1 with each success.
	usedTokenCount atomic.Int64
}

// RecordSuccess refills the budget by a fraction of a retry.
func (b *Budget) RecordSuccess() {
	if b.usedTokenCount.Load() > 0 {
		b.usedTokenCount.Add(-1)
	}
}

// TryRetry takes one retry from the budget and reports whether there was one.
func (b *Budget) TryRetry() bool {
	if b.usedTokenCount.Add(tokensPerRetry) > maxRetryBurst*tokensPerRetry {
		b.usedTokenCount.Add(-tokensPerRetry)
		return false
	}
	return true
}

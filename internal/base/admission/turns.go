package admission

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// Turns bounds the concurrency of expensive work, but only while its caller is not the only one. A sole caller thus
// keeps its full throughput.
type Turns struct {
	slots *semaphore.Weighted
}

// NewTurns returns a bound of slotCount.
func NewTurns(slotCount int64) Turns {
	return Turns{semaphore.NewWeighted(slotCount)}
}

// Take waits for a turn for the Ticket of ctx, which the caller ends by calling release. It never refuses: after
// MaxWaitTime, or when ctx ends, the work proceeds without a turn.
func (t Turns) Take(ctx context.Context) (release func()) {
	if caller := GetCaller(ctx); caller != nil && caller.HasRivals() {
		ctx, cancel := context.WithTimeout(ctx, MaxWaitTime)
		defer cancel()
		if t.slots.Acquire(ctx, 1) == nil {
			return func() { t.slots.Release(1) }
		}
	}
	return func() {}
}

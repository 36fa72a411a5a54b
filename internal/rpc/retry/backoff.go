// Package retry decides when a call is repeated or hedged, so that a failed or slow node costs little time and
// retries cannot sustain an overload.
package retry

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	minBackoffDelay = 5 * time.Millisecond
	maxBackoffDelay = 160 * time.Millisecond
)

// Backoff spaces the attempts of one operation. The zero value is ready to use.
type Backoff struct {
	delay time.Duration
}

// Wait sleeps for a randomized delay that doubles with each call. It returns an error if ctx ends first.
func (b *Backoff) Wait(ctx context.Context) error {
	b.delay = min(max(2*b.delay, minBackoffDelay), maxBackoffDelay)
	async.Sleep(ctx, b.delay/2+rand.N(b.delay/2))
	return async.GetContextError(ctx)
}

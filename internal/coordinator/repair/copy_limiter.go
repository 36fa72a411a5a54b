package repair

import (
	"context"
	"math"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/internal/metadata"
)

const (
	// minCopiesPerSecond keeps sustained client overload from stopping repair.
	minCopiesPerSecond     = 4_000
	initialCopiesPerSecond = 16_000
	// copyRateGain is the relative change of the rate per second and per unit of deviation from the target congestion.
	copyRateGain = 1.5
	// burstCopyCount absorbs timer granularity. It is at least the size of a batch.
	burstCopyCount = 128
)

// copyLimiter gives copies the capacity of Apply that clients leave unused (journal/repair-pacing.md).
type copyLimiter struct {
	getCongestion func() float64
	// reservationLock lets one caller at a time reserve tokens, so that a change of the rate affects all that are
	// waiting.
	reservationLock *semaphore.Weighted
	limiter         *rate.Limiter
}

func newCopyLimiter(getCongestion func() float64) *copyLimiter {
	return &copyLimiter{
		getCongestion:   getCongestion,
		reservationLock: semaphore.NewWeighted(1),
		limiter:         rate.NewLimiter(initialCopiesPerSecond, burstCopyCount),
	}
}

// admitCopies waits until copyCount copies may start.
func (l *copyLimiter) admitCopies(ctx context.Context, copyCount int) error {
	if err := l.reservationLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.reservationLock.Release(1)
	// A rate that is not reached is untested, so it does not rise.
	if headroom := metadata.TargetCongestion - l.getCongestion(); headroom < 0 ||
		l.limiter.Tokens() < float64(copyCount) {
		copiesPerSecond := float64(l.limiter.Limit())
		seconds := float64(copyCount) / copiesPerSecond
		l.limiter.SetLimit(rate.Limit(max(copiesPerSecond*math.Exp(copyRateGain*headroom*seconds), minCopiesPerSecond)))
	}
	return l.limiter.WaitN(ctx, copyCount)
}

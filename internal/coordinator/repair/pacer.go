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
	// pacerGain is the relative change of the rate per second and per unit of deviation from the target congestion.
	pacerGain = 1.5
	// pacerBurstCopies absorbs timer granularity. It is at least the size of a batch.
	pacerBurstCopies = 128
)

// pacer gives copies the capacity of Apply that clients leave unused (journal/repair-pacing.md).
type pacer struct {
	getCongestion func() float64
	// turn lets one caller at a time reserve tokens, so that a change of the rate affects all that are waiting.
	turn    *semaphore.Weighted
	limiter *rate.Limiter
}

func newPacer(getCongestion func() float64) *pacer {
	return &pacer{
		getCongestion: getCongestion,
		turn:          semaphore.NewWeighted(1),
		limiter:       rate.NewLimiter(initialCopiesPerSecond, pacerBurstCopies),
	}
}

// admitCopies waits until copyCount copies may start.
func (p *pacer) admitCopies(ctx context.Context, copyCount int) error {
	if err := p.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.turn.Release(1)
	// A rate that is not reached is untested, so it does not rise.
	if headroom := metadata.TargetCongestion - p.getCongestion(); headroom < 0 || p.limiter.Tokens() < float64(copyCount) {
		copiesPerSecond := float64(p.limiter.Limit())
		seconds := float64(copyCount) / copiesPerSecond
		p.limiter.SetLimit(rate.Limit(max(copiesPerSecond*math.Exp(pacerGain*headroom*seconds), minCopiesPerSecond)))
	}
	return p.limiter.WaitN(ctx, copyCount)
}

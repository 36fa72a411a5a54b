package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func countAdmittedCopies(t *testing.T, p *copyLimiter, duration time.Duration) (copyCount int) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); copyCount += 16 {
		require.NoError(t, p.admitCopies(t.Context(), 16))
	}
	return copyCount
}

func TestCopyLimiterFollowsSpareCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p *copyLimiter
		var spareCopiesPerSecond float64
		p = newCopyLimiter(func() float64 {
			if float64(p.limiter.Limit()) > spareCopiesPerSecond {
				return 1
			}
			return 0
		})
		for _, spareCopiesPerSecond = range []float64{50_000, 10_000, 0, 20_000} {
			countAdmittedCopies(t, p, 4*time.Second)
			require.InEpsilon(
				t,
				max(spareCopiesPerSecond, minCopiesPerSecond),
				countAdmittedCopies(t, p, time.Second),
				0.05,
			)
		}
	})
}

func TestCopyLimiterRaisesOnlyTheRateThatItReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newCopyLimiter(func() float64 { return 0 })
		for range 10_000 {
			time.Sleep(10 * time.Millisecond)
			require.NoError(t, p.admitCopies(t.Context(), 16))
		}
		require.EqualValues(t, initialCopiesPerSecond, p.limiter.Limit())
	})
}

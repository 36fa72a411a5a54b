package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const capacityPerMillisecond = 100

// offerLoad runs a queue with the given arrivals and capacity per millisecond behind limiter.
func offerLoad(limiter *Limiter, duration time.Duration, arrivals, capacity int) (servedCount, refusedCount int) {
	for range duration.Milliseconds() {
		for range arrivals {
			if limiter.CheckAdmission() == nil {
				limiter.RecordStart()
			} else {
				refusedCount++
			}
		}
		for range min(int64(capacity), limiter.activeCount.Load()) {
			limiter.RecordEnd(true)
			servedCount++
		}
		time.Sleep(time.Millisecond)
	}
	return servedCount, refusedCount
}

func TestElectionCausesNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		for _, capacity := range []int{capacityPerMillisecond, 0, capacityPerMillisecond} {
			_, refusedCount := offerLoad(&limiter, time.Second, capacityPerMillisecond*7/10, capacity)
			require.Zero(t, refusedCount)
		}
	})
}

func TestOverloadKeepsGoodputWithAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		servedCount, _ := offerLoad(&limiter, 5*time.Second, 2*capacityPerMillisecond, capacityPerMillisecond)
		require.Equal(t, 5000*capacityPerMillisecond, servedCount)
		require.InDelta(t, overloadHorizon.Milliseconds(), limiter.activeCount.Load()/capacityPerMillisecond, 10)

		_, refusedCount := offerLoad(&limiter, time.Second, capacityPerMillisecond/2, capacityPerMillisecond)
		require.Zero(t, refusedCount)
	})
}

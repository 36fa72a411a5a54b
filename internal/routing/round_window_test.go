package routing

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (f *roundFixture) measureWaitForRound() time.Duration {
	startTime := time.Now()
	f.router.JoinRound().WaitForStart()
	return time.Since(startTime)
}

// runOpenLoop joins a round every interval for a second.
func (f *roundFixture) runOpenLoop(t *testing.T, interval time.Duration) {
	var lookups sync.WaitGroup
	for range time.Second / interval {
		lookups.Go(func() { assert.LessOrEqual(t, f.measureWaitForRound(), maxRoundWindow) })
		time.Sleep(interval)
	}
	lookups.Wait()
}

func TestBusyRouterRunsFewerRounds(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *roundFixture) {
		f.runOpenLoop(t, roundInterval/4)
		require.Less(t, f.requestCount.Load(), int64(time.Second/roundInterval)*6/10)
	})
}

func TestLoneCallerWaitsForNoRound(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *roundFixture) {
		countWaits := func() (waitCount int) {
			for range 1000 {
				time.Sleep(roundInterval)
				if f.measureWaitForRound() > 0 {
					waitCount++
				}
			}
			return waitCount
		}
		require.Zero(t, countWaits())

		f.runOpenLoop(t, roundInterval/4)
		require.LessOrEqual(t, countWaits(), maxMissCount+1, "directly after a load")

		f.runOpenLoop(t, roundInterval/4)
		time.Sleep(probeInterval)
		require.Zero(t, countWaits(), "after a load and a pause")
	})
}

func TestSequentialCallersKeepTheirRate(t *testing.T) {
	for _, callerCount := range []int{2, 3, 5, 16, 100} {
		runWithLeader(t, func(t *testing.T, f *roundFixture) {
			var callers sync.WaitGroup
			var lookupCount atomic.Int64
			endTime := time.Now().Add(time.Second)
			for range callerCount {
				callers.Go(func() {
					for ; time.Now().Before(endTime); time.Sleep(roundInterval) {
						f.router.JoinRound().WaitForStart()
						lookupCount.Add(1)
					}
				})
			}
			callers.Wait()
			// Even without a window, a caller that has just missed a round waits roundInterval for the next.
			expectedCount := int64(callerCount) * int64(time.Second/(2*roundInterval))
			require.Greater(t, lookupCount.Load(), expectedCount*9/10, "%d callers", callerCount)
		})
	}
}

package coordinator

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// measureRefusals starts 100 reads at arrivalInterval on one worker, and returns the latency of each refusal.
func measureRefusals(
	t *testing.T, arrivalInterval time.Duration, getReadDuration func(index int) time.Duration,
) (latencies []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		pool := newReadPool(nil, readPoolLimits{workerCount: 1, batchSize: 1, maxActiveCount: 1000})
		go pool.run(t.Context())
		var reads sync.WaitGroup
		var mutex sync.Mutex
		for index := range 100 {
			reads.Add(1)
			startTime := time.Now()
			pool.startUnconfirmed(func(err error) {
				defer reads.Done()
				if err == nil {
					time.Sleep(getReadDuration(index))
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(startTime))
			})
			time.Sleep(arrivalInterval)
		}
		reads.Wait()
	})
	return latencies
}

const lateRefusalFailure = "a refusal took longer than admission.MaxWaitTime"

func TestExcessReadsAreRefusedWithinMaxWaitTime(t *testing.T) {
	for _, arrivalInterval := range []time.Duration{0, 10 * time.Millisecond, 50 * time.Millisecond} {
		latencies := measureRefusals(t, arrivalInterval, func(int) time.Duration { return 100 * time.Millisecond })
		require.NotEmpty(t, latencies)
		require.LessOrEqual(t, slices.Max(latencies), admission.MaxWaitTime, lateRefusalFailure)
	}
}

func TestPauseOfTheDiskRefusesNoRead(t *testing.T) {
	require.Empty(t, measureRefusals(t, 5*time.Millisecond, func(index int) time.Duration {
		if index == 45 {
			return 2 * time.Second
		}
		return 10 * time.Millisecond
	}))
}

func TestReadsAreRefusedWithinMaxWaitTimeAfterASlowdown(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A coordinator that slows down refuses its queued reads late", Failure: lateRefusalFailure,
	})
	latencies := measureRefusals(t, 0, func(index int) time.Duration {
		if index >= 50 {
			return 100 * time.Millisecond
		}
		return 20 * time.Millisecond
	})
	require.NotEmpty(t, latencies)
	require.Less(t, slices.Max(latencies), protocol.UnavailableTimeout)
	require.LessOrEqual(t, slices.Max(latencies), admission.MaxWaitTime, lateRefusalFailure)
}

package scheduling

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestComputationKeepsItsShareBesideOtherWork(t *testing.T) {
	const stepDuration, stepCount = 100 * time.Microsecond, 1000
	for pollDuration, expectedPollCount := range map[time.Duration]int{
		time.Microsecond: stepCount, 4 * time.Millisecond: stepCount / 10, time.Minute: stepCount / 100,
	} {
		synctest.Test(t, func(t *testing.T) {
			pollCount := 0
			y := newYielder(func() {
				pollCount++
				time.Sleep(pollDuration)
			})
			for range stepCount {
				y.yield()
				time.Sleep(stepDuration)
			}
			require.Equal(t, expectedPollCount, pollCount, "polls of %v", pollDuration)
		})
	}
}

func TestConcurrentComputationsWaitForSeparatePolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const computationCount = 5
		polls, resumptions := make(chan struct{}), make(chan struct{}, computationCount)
		y := newYielder(func() { <-polls })
		var computations sync.WaitGroup
		defer computations.Wait()
		for range computationCount {
			computations.Go(func() {
				y.yield()
				resumptions <- struct{}{}
			})
		}
		for pollCount := range computationCount {
			synctest.Wait()
			require.Len(t, resumptions, pollCount)
			polls <- struct{}{}
		}
	})
}

// A gateway on one core admits about 3,000 requests. In an overload most of those are puts, because gets end sooner.
func TestAdmittedPutsEndInTimeBesideAnExcessOfGets(t *testing.T) {
	const failure = "the admitted puts have taken longer than a refusal may"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Gets delay large puts in an overloaded gateway", Failure: failure})
	synctest.Test(t, func(t *testing.T) {
		const putCount, putCPUTime = 3000, time.Millisecond
		const pollDuration, refusalDeadline = 20 * time.Millisecond, 5 * time.Second
		y, startTime := newYielder(func() { time.Sleep(pollDuration) }), time.Now()
		for range putCount {
			y.yield()
			time.Sleep(putCPUTime)
		}
		require.Less(t, time.Since(startTime), refusalDeadline, failure)
	})
}

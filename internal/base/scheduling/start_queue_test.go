package scheduling

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// queueFixture is a StartQueue in a process that polls the network every pollInterval.
type queueFixture struct {
	queue         *StartQueue
	startLimit    int
	requests      sync.WaitGroup
	startedCounts [2]atomic.Int64
}

const pollInterval = 10 * time.Millisecond

func runWithQueue(t *testing.T, run func(t *testing.T, f *queueFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &queueFixture{
			queue:      NewStartQueue(t.Context(), func() { time.Sleep(pollInterval) }),
			startLimit: startsPerCore * runtime.GOMAXPROCS(0),
		}
		run(t, f)
		f.requests.Wait()
		time.Sleep((maxBypassReviewCount + 1) * bypassReviewInterval)
	})
}

func (f *queueFixture) sendRequests(callerID uint64, requestCount int) {
	for range requestCount {
		if f.queue.TryStart() {
			f.startedCounts[callerID].Add(1)
			continue
		}
		f.requests.Go(func() {
			f.queue.WaitForStart(callerID)
			f.startedCounts[callerID].Add(1)
		})
	}
	synctest.Wait()
}

func (f *queueFixture) waitForPolls(pollCount int) {
	time.Sleep(time.Duration(pollCount) * pollInterval)
	synctest.Wait()
}

func TestBacklogStartsInBatchesOfTheLimit(t *testing.T) {
	runWithQueue(t, func(t *testing.T, f *queueFixture) {
		f.sendRequests(0, 4*f.startLimit)
		for batchCount := 1; batchCount <= 4; batchCount++ {
			require.EqualValues(t, batchCount*f.startLimit, f.startedCounts[0].Load())
			f.waitForPolls(1)
		}
	})
}

func TestRequestsBelowTheLimitDoNotWait(t *testing.T) {
	runWithQueue(t, func(t *testing.T, f *queueFixture) {
		for pollCount := 1; pollCount <= 20; pollCount++ {
			f.sendRequests(0, f.startLimit/3)
			require.EqualValues(t, pollCount*(f.startLimit/3), f.startedCounts[0].Load())
			f.waitForPolls(1)
		}
	})
}

func TestCallerPassesTheBacklogOfAnother(t *testing.T) {
	runWithQueue(t, func(t *testing.T, f *queueFixture) {
		f.sendRequests(0, 10*f.startLimit)
		f.sendRequests(1, f.startLimit/2)
		f.waitForPolls(1)
		require.EqualValues(t, f.startLimit/2, f.startedCounts[1].Load())
		require.EqualValues(t, f.startLimit+f.startLimit/2, f.startedCounts[0].Load())
	})
}

func TestOverloadBypassesTheQueueUntilArrivalsFall(t *testing.T) {
	runWithQueue(t, func(t *testing.T, f *queueFixture) {
		sentCount := 0
		sendForDuration := func(duration time.Duration, requestsPerPoll int) {
			for range duration / pollInterval {
				f.sendRequests(0, requestsPerPoll)
				sentCount += requestsPerPoll
				f.waitForPolls(1)
			}
		}
		sendForDuration(2*maxQueueTime+2*bypassReviewInterval, 2*f.startLimit)
		f.sendRequests(1, 2*f.startLimit)
		require.EqualValues(t, sentCount, f.startedCounts[0].Load())
		require.EqualValues(t, 2*f.startLimit, f.startedCounts[1].Load())

		sendForDuration(2*bypassReviewInterval, f.startLimit/4)
		f.sendRequests(1, 2*f.startLimit)
		require.LessOrEqual(t, f.startedCounts[1].Load(), int64(3*f.startLimit))
	})
}

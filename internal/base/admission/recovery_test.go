package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// failOver offers 7 requests per millisecond across an election, after which the cluster has cold caches for 3 s. It
// returns the number of refusals.
func (m *queueModel) failOver(isElectionKnown bool) (refusedCount int) {
	fullCapacity := m.capacity
	offerLoad := func(duration time.Duration, capacity int) {
		m.capacity = capacity
		refusedCounts := m.offerLoad(duration, 0.07).refusedCounts
		refusedCount += refusedCounts[Read] + refusedCounts[Write]
	}
	offerLoad(time.Second, fullCapacity)
	offerLoad(time.Second, 0)
	m.hasRecentFailover.Store(isElectionKnown)
	offerLoad(3*time.Second, fullCapacity*6/10)
	offerLoad(9*time.Second, fullCapacity)
	return refusedCount
}

func TestBacklogOfAnElectionWithColdCachesIsNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		capacity, extraWritePassCount, poolSize int
		isShortOfCPU                            bool
	}{
		"unlimited connections":           {capacity: 9},
		"connection pool":                 {capacity: 9, poolSize: 4096},
		"writes that queue several times": {capacity: 15, extraWritePassCount: 5, poolSize: 4096},
		"lack of CPU":                     {capacity: 9, isShortOfCPU: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, isElectionKnown := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					model := newQueueModel(t, test.capacity)
					if test.isShortOfCPU {
						model = newCPUModel(t, test.capacity, 0)
					}
					model.extraWritePassCount, model.poolSize = test.extraWritePassCount, test.poolSize
					refusedCount := model.failOver(isElectionKnown)
					require.Equal(t, isElectionKnown, refusedCount == 0, "%d refusals", refusedCount)
					require.Zero(t, model.pendingCount+model.unsentCount)
				})
			}
		})
	}
}

func TestOverloadUnderANewLeaderKeepsGoodputWithAShortQueue(t *testing.T) {
	for _, factor := range []float64{2, 10} {
		synctest.Test(t, func(t *testing.T) {
			model := newQueueModel(t, 2)
			model.offerLoad(time.Second, 0.01)
			model.hasRecentFailover.Store(true)
			utilization := factor * float64(model.capacity) / capacityPerMillisecond
			require.Less(t, model.offerLoad(7*time.Second, utilization).maxLatency,
				recoveryHorizon+MaxWaitTime+sampleInterval)
			result := model.offerLoad(2*time.Second, utilization)
			require.Equal(t, 2000*model.capacity, result.servedCounts[Read]+result.servedCounts[Write])
			require.Less(t, result.maxLatency, maxOverloadLatency)
		})
	}
}

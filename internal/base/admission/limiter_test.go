package admission

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

// maxOverloadLatency includes the wait for admission.
const maxOverloadLatency = 500 * time.Millisecond

func TestElectionCausesNoRefusal(t *testing.T) {
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.capacity = 0
		require.Zero(t, model.offerLoad(time.Second, 0.7).refusedCounts)
		model.capacity = capacityPerMillisecond
		require.Zero(t, model.offerLoad(3*time.Second, 0.7).refusedCounts)
	})
}

func TestStallBetweenTwoBurstsIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newQueueModel(t, 1)
		model.offerLoad(100*time.Millisecond, 0.01)
		model.capacity = 0
		model.offerLoad(150*time.Millisecond, 0)
		require.Zero(t, model.offerLoad(650*time.Millisecond, 0.01).refusedCounts)
		model.capacity = 1
		require.Zero(t, model.offerLoad(2*time.Second, 0.01).refusedCounts)
	})
}

func TestOverloadKeepsGoodputAndMixWithAShortQueue(t *testing.T) {
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.offerLoad(3*time.Second, 2)
		result := model.offerLoad(3*time.Second, 2)
		require.Equal(t, 3000*capacityPerMillisecond, result.servedCounts[Read]+result.servedCounts[Write])
		require.InEpsilon(t, 3000*capacityPerMillisecond*writeShare, result.servedCounts[Write], 0.05)
		require.Less(t, result.maxLatency, maxOverloadLatency)

		model.offerLoad(100*time.Millisecond, 0.5)
		require.Zero(t, model.offerLoad(time.Second, 0.5).refusedCounts)
	})
}

func TestOverloadKeepsTheMixAlthoughWritesQueueSeveralTimes(t *testing.T) {
	for _, factor := range []float64{2, 10} {
		synctest.Test(t, func(t *testing.T) {
			const peakPerMillisecond = 5
			model := newQueueModel(t, 8) // A request takes 1.6 passes on average.
			model.extraWritePassCount = 5
			require.Zero(t, model.offerLoad(2*time.Second, 0.04).refusedCounts)
			model.offerLoad(6*time.Second, factor*peakPerMillisecond/capacityPerMillisecond)
			result := model.offerLoad(5*time.Second, factor*peakPerMillisecond/capacityPerMillisecond)
			require.Greater(t, float64(result.servedCounts[Write]), 0.9*5000*peakPerMillisecond*writeShare)
			require.Greater(t, float64(result.servedCounts[Read]), 0.9*5000*peakPerMillisecond*(1-writeShare))
		})
	}
}

func TestOverloadedDisksRefuseOnlyWrites(t *testing.T) {
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.capacity, model.skipsReads = capacityPerMillisecond*writeShare, true
		model.controller.RecordWriteOverload()
		result := model.offerLoad(5*time.Second, 2)
		require.Zero(t, result.refusedCounts[Read])
		require.InEpsilon(t, 5000*model.capacity, result.servedCounts[Write], 0.01)
		require.Less(t, result.maxLatency, time.Second)
	})
}

func TestRefusalsEndAlthoughLatencyExceedsTheWindow(t *testing.T) {
	longtest.SkipIfShort(t)
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.minLatency = 3 * overloadHorizon
		require.NotZero(t, model.offerLoad(10*time.Second, 2).refusedCounts)
		model.offerLoad(5*time.Second, 0.7)
		require.Zero(t, model.offerLoad(5*time.Second, 0.7).refusedCounts)
	})
}

// The closed loop starts at once on a new limiter, and exceeds the normal 1.2 s + 0.8 s of throughput.
func TestSlowClusterRefusesASustainedBacklogButNoClosedLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newQueueModel(t, 1)
		model.connectionCount = 2048
		require.Zero(t, model.offerLoad(5*time.Second, 0).refusedCounts)

		model.connectionCount = 0
		const twiceTheCapacity = 2.0 / capacityPerMillisecond
		model.offerLoad(8*time.Second, twiceTheCapacity)
		require.Less(t, model.offerLoad(2*time.Second, twiceTheCapacity).maxLatency, time.Second)
	})
}

func TestStandingQueueIsRefusedOnlyBeyondTheLargestClosedLoop(t *testing.T) {
	for connectionCount, isRefused := range map[int]bool{2048: false, 3600: true} {
		synctest.Test(t, func(t *testing.T) {
			model := newQueueModel(t, 4)
			model.connectionCount = connectionCount
			result := model.offerLoad(5*time.Second, 0)
			require.Equal(t, isRefused, result.refusedCounts[Read] > 0)
			require.Equal(t, 5000*model.capacity, result.servedCounts[Read]+result.servedCounts[Write])
			if isRefused {
				require.Less(t, model.offerLoad(2*time.Second, 0).maxLatency, maxOverloadLatency)
			}
		})
	}
}

func TestClosedLoopOfAnyLengthDoesNotDelayAnotherCaller(t *testing.T) {
	for _, connectionCount := range []int{300, 600, 900, 1200, 1500, 1800, 3000} {
		synctest.Test(t, func(t *testing.T) {
			model := newQueueModel(t, 1)
			model.connectionCount, model.otherCaller, model.otherRate = connectionCount, &Caller{}, 0.1
			model.offerLoad(7*time.Second, 0)
			model.otherResult.maxLatency = 0
			result := model.offerLoad(5*time.Second, 0)
			require.InEpsilon(t, 4500, result.servedCounts[Read]+result.servedCounts[Write], 0.02)
			require.Zero(t, model.otherResult.refusedCounts)
			require.Less(t, model.otherResult.maxLatency, maxOverloadLatency, "%d connections", connectionCount)
		})
	}
}

func TestRiseInLatencyCausesNoRefusal(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			model := newQueueModel(t, 20)
			model.otherCaller, model.otherRate = &Caller{}, 1
			model.offerLoad(time.Second, 0.1)
			model.minLatency = latency
			result := model.offerLoad(20*time.Second, 0.1)
			require.Zero(t, result.refusedCounts, "latency %v", latency)
			require.Zero(t, model.otherResult.refusedCounts)
			require.Less(t, result.maxLatency, latency+2*MaxWaitTime)
		})
	}
}

func TestBacklogOfAnElectionDrainsWithoutRefusalNearTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newQueueModel(t, 20)
		model.otherCaller, model.otherRate = &Caller{}, 1
		model.offerLoad(2*time.Second, 0.17)
		model.capacity = 0
		require.Zero(t, model.offerLoad(1500*time.Millisecond, 0.17).refusedCounts)
		model.capacity = 20
		require.Zero(t, model.offerLoad(15*time.Second, 0.17).refusedCounts)
	})
}

func TestEachLimiterDecidesOnceForARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, caller := NewController(Signals{}), &Caller{}
		first, second := NewTicket(t.Context(), caller), NewTicket(t.Context(), caller)
		var activities []Activity
		for range 2 * minLimit {
			require.True(t, controller.Admit(first, Write))
			activities = append(activities, controller.StartActivity(first, Write))
		}
		require.False(t, controller.Admit(second, Write))
		require.True(t, controller.Admit(first, Write))
		for _, activity := range activities {
			activity.End(true)
		}
		require.False(t, controller.Admit(second, Write))
		require.True(t, controller.Admit(NewTicket(t.Context(), caller), Write))
	})
}

func TestWaitsOfARequestShareOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, ticket := NewController(Signals{}), NewTicket(t.Context(), &Caller{})
		var write Activity
		for range minLimit {
			write = controller.StartActivity(ticket, Write)
			controller.StartActivity(ticket, Read)
		}
		startTime := time.Now()
		require.NoError(t, Wait(ticket, func(context.Context) error { time.Sleep(MaxWaitTime / 4); return nil }))
		time.AfterFunc(MaxWaitTime/4, func() { write.End(false) })
		require.False(t, controller.Admit(ticket, Write))
		require.Equal(t, MaxWaitTime, time.Since(startTime))
	})
}

func TestRefusalsEndAfterAnOutageOfAClusterWithHighLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newQueueModel(t, 0)
		model.minLatency = 300 * time.Millisecond
		require.NotZero(t, model.offerLoad(5*time.Second, 0.01).refusedCounts)
		model.capacity = 2
		model.offerLoad(10*time.Second, 0.01)
		require.Zero(t, model.offerLoad(5*time.Second, 0.01).refusedCounts)
	})
}

func TestOverloadOutlastsABacklogThatDrainsSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newQueueModel(t, 5)
		model.offerLoad(2*time.Second, 0.04)
		require.NotZero(t, model.offerLoad(time.Second, 0.5).refusedCounts)
		model.capacity = 1
		model.offerLoad(2500*time.Millisecond, 0.5)
		require.Equal(t, overloadHorizon, model.controller.all.overload.horizon)
	})
}

func TestFloodRefusesNothingOfAnotherCaller(t *testing.T) {
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.otherCaller, model.otherRate = &Caller{}, capacityPerMillisecond/5
		require.NotZero(t, model.offerLoad(4*time.Second, 3).refusedCounts)
		model.otherResult.maxLatency = 0
		model.offerLoad(time.Second, 3)
		require.Zero(t, model.otherResult.refusedCounts)
		require.Less(t, model.otherResult.maxLatency, 2*overloadHorizon)
	})
}

func TestStalledWritesDoNotDelayReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, startTime := NewController(Signals{}), time.Now()
		for controller.Admit(t.Context(), Write) {
			controller.StartActivity(t.Context(), Write)
		}
		require.True(t, controller.Admit(t.Context(), Read))
		require.False(t, controller.Admit(t.Context(), Write))
		require.Equal(t, MaxWaitTime, time.Since(startTime))
	})
}

func TestTurnsDelayOnlyACallerWithRivals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, turns, ticket := NewController(Signals{}), NewTurns(1), NewTicket(t.Context(), &Caller{})
		measureSecondTurn := func() time.Duration {
			time.Sleep(sampleInterval)
			require.True(t, controller.Admit(ticket, Read))
			startTime := time.Now()
			time.AfterFunc(time.Millisecond, turns.Take(ticket))
			turns.Take(ticket)()
			return time.Since(startTime)
		}
		require.Zero(t, measureSecondTurn())
		require.True(t, controller.Admit(NewTicket(t.Context(), &Caller{}), Read))
		require.Equal(t, time.Millisecond, measureSecondTurn())
	})
}

func TestQuotaLeavesRoomForAnotherHolder(t *testing.T) {
	quota, holders := Quota{Capacity: 17_000}, make([]atomic.Int64, 3)
	for index := range holders {
		for quota.TryAcquire(&holders[index], 1) {
		}
		require.Positive(t, holders[index].Load())
	}
	require.EqualValues(t, 16_000, holders[0].Load())
	require.False(t, quota.TryAcquire(nil, quota.Capacity-quota.GetUsed()+1))
}

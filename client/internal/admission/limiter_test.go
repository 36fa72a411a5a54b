package admission

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	capacityPerMillisecond = 100
	writeShare             = 0.12
)

type queuedRequest struct {
	kind      Kind
	startTime time.Time
}

// queueModel is a cluster that serves requests in order, behind a limiter.
type queueModel struct {
	limiter Limiter
	random  *rand.Rand
	queue   []queuedRequest
	// capacity is the number of requests served per millisecond, none of them sooner than minLatency.
	capacity   int
	minLatency time.Duration
	// skipsReads serves reads at once, as a cluster does whose bottleneck is its disks' write bandwidth.
	skipsReads bool
}

type loadResult struct {
	servedCounts, refusedCounts [kindCount]int
	maxLatency                  time.Duration
}

// runWithModel calls test after a second at 70% of the capacity.
func runWithModel(t *testing.T, test func(*testing.T, *queueModel)) {
	synctest.Test(t, func(t *testing.T) {
		model := &queueModel{random: rand.New(rand.NewPCG(1, 1)), capacity: capacityPerMillisecond}
		require.Zero(t, model.offerLoad(time.Second, 0.7).refusedCounts)
		test(t, model)
	})
}

func (m *queueModel) offerLoad(duration time.Duration, utilization float64) (result loadResult) {
	for range duration.Milliseconds() {
		for range int(utilization * capacityPerMillisecond) {
			m.offerRequest(&result)
		}
		for count := 0; count < m.capacity && len(m.queue) > 0 &&
			time.Since(m.queue[0].startTime) >= m.minLatency; count++ {
			m.serveRequest(m.queue[0], &result)
			m.queue = m.queue[1:]
		}
		time.Sleep(time.Millisecond)
	}
	return result
}

func (m *queueModel) offerRequest(result *loadResult) {
	request := queuedRequest{kind: Read, startTime: time.Now()}
	if m.random.Float64() < writeShare {
		request.kind = Write
	}
	if !m.limiter.Admit(request.kind) {
		result.refusedCounts[request.kind]++
		return
	}
	m.limiter.RecordStart(request.kind)
	if request.kind == Read && m.skipsReads {
		m.serveRequest(request, result)
	} else {
		m.queue = append(m.queue, request)
	}
}

func (m *queueModel) serveRequest(request queuedRequest, result *loadResult) {
	m.limiter.RecordEnd(request.kind, true)
	result.servedCounts[request.kind]++
	result.maxLatency = max(result.maxLatency, time.Since(request.startTime))
}

func TestElectionCausesNoRefusal(t *testing.T) {
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.capacity = 0
		require.Zero(t, model.offerLoad(time.Second, 0.7).refusedCounts)
		model.capacity = capacityPerMillisecond
		require.Zero(t, model.offerLoad(3*time.Second, 0.7).refusedCounts)
	})
}

func TestOverloadKeepsGoodputAndMixWithAShortQueue(t *testing.T) {
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.offerLoad(3*time.Second, 2)
		result := model.offerLoad(3*time.Second, 2)
		require.Equal(t, 3000*capacityPerMillisecond, result.servedCounts[Read]+result.servedCounts[Write])
		require.InEpsilon(t, 3000*capacityPerMillisecond*writeShare, result.servedCounts[Write], 0.05)
		require.Less(t, result.maxLatency, 5*overloadWindow)

		model.offerLoad(overloadWindow, 0.5)
		require.Zero(t, model.offerLoad(time.Second, 0.5).refusedCounts)
	})
}

func TestOverloadedDisksRefuseOnlyWrites(t *testing.T) {
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.capacity, model.skipsReads = capacityPerMillisecond*writeShare, true
		model.limiter.RecordOverload()
		result := model.offerLoad(5*time.Second, 2)
		require.Zero(t, result.refusedCounts[Read])
		require.InEpsilon(t, 5000*model.capacity, result.servedCounts[Write], 0.01)
		require.Less(t, result.maxLatency, time.Second)
	})
}

func TestRefusalsEndAlthoughLatencyExceedsTheWindow(t *testing.T) {
	runWithModel(t, func(t *testing.T, model *queueModel) {
		model.minLatency = 3 * overloadWindow
		require.NotZero(t, model.offerLoad(10*time.Second, 2).refusedCounts)
		model.offerLoad(5*time.Second, 0.7)
		require.Zero(t, model.offerLoad(5*time.Second, 0.7).refusedCounts)
	})
}

func TestSlowClusterRefusesASustainedBacklogButNoClosedLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := &queueModel{random: rand.New(rand.NewPCG(1, 1)), capacity: 1}
		var closedLoop loadResult
		for range 5000 {
			for range minSustainedBacklog - len(model.queue) {
				model.offerRequest(&closedLoop)
			}
			model.offerLoad(time.Millisecond, 0)
		}
		require.Zero(t, closedLoop.refusedCounts)

		const twiceTheCapacity = 2.0 / capacityPerMillisecond
		model.offerLoad(8*time.Second, twiceTheCapacity)
		require.Less(t, model.offerLoad(2*time.Second, twiceTheCapacity).maxLatency, time.Second)
	})
}

package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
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
	activity                   Activity
	result                     *loadResult
	arrivalTime, admissionTime time.Time
	passCount                  int
}

// queueModel is a cluster that serves requests in order, behind a limiter.
type queueModel struct {
	ctx        context.Context
	controller *Controller
	mutex      sync.Mutex
	random     *rand.Rand
	queue      []queuedRequest
	// capacity is the number of requests served per millisecond, none of them sooner than minLatency.
	capacity   int
	minLatency time.Duration
	// skipsReads serves reads at once, as a cluster does whose bottleneck is its disks' write bandwidth.
	skipsReads bool
	// extraWritePassCount is how often a write returns to the end of the queue before it is served.
	extraWritePassCount int
	// connectionCount is the size of a closed loop, which sends at most capacityPerMillisecond requests after the first
	// millisecond. pendingCount is the number of unanswered requests, other than those of otherCaller.
	connectionCount, pendingCount int
	// poolSize, if not 0, bounds the connections of the open loop, which sends its unsentCount requests later.
	poolSize, unsentCount int
	hasRecentFailover     atomic.Bool
	// otherCaller sends otherRate further requests per millisecond.
	otherCaller            *Caller
	otherRate, otherCredit float64
	result, otherResult    loadResult
}

type loadResult struct {
	servedCounts, refusedCounts [kindCount]int
	maxLatency                  time.Duration
}

func newQueueModel(t *testing.T, capacity int) *queueModel {
	model := &queueModel{ctx: t.Context(), random: rand.New(rand.NewPCG(1, 1)), capacity: capacity}
	model.controller = NewController(Signals{HasRecentFailover: model.hasRecentFailover.Load})
	return model
}

// runWithModel calls test after a second at 70% of the capacity.
func runWithModel(t *testing.T, test func(*testing.T, *queueModel)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		model := newQueueModel(t, capacityPerMillisecond)
		require.Zero(t, model.offerLoad(time.Second, 0.7).refusedCounts)
		test(t, model)
	})
}

// offerLoad sends utilization times capacityPerMillisecond requests per millisecond, and those of the closed loop.
func (m *queueModel) offerLoad(duration time.Duration, utilization float64) loadResult {
	m.runLocked(func() { m.result = loadResult{} })
	for range duration.Milliseconds() {
		for range m.takeConnections(int(utilization*capacityPerMillisecond)) + m.countIdleConnections() {
			m.offerRequest(m.ctx, &m.result)
		}
		for m.otherCredit += m.otherRate; m.otherCredit >= 1; m.otherCredit-- {
			m.offerRequest(NewTicket(m.ctx, m.otherCaller), &m.otherResult)
		}
		m.runLocked(func() {
			for count := 0; count < m.capacity && len(m.queue) > 0 &&
				time.Since(m.queue[0].admissionTime) >= m.minLatency; count++ {
				if first := m.queue[0]; first.activity.kind == Write && first.passCount < m.extraWritePassCount {
					first.passCount++
					m.queue = append(m.queue, first)
				} else {
					m.serveRequest(first)
				}
				m.queue = m.queue[1:]
			}
		})
		time.Sleep(time.Millisecond)
		synctest.Wait()
	}
	return m.result
}

func (m *queueModel) runLocked(action func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	action()
}

// takeConnections returns how many of the unsent requests and of dueCount further ones the open loop sends now.
func (m *queueModel) takeConnections(dueCount int) (sentCount int) {
	if m.poolSize == 0 {
		return dueCount
	}
	m.runLocked(func() { sentCount = min(m.unsentCount+dueCount, m.poolSize-m.pendingCount) })
	m.unsentCount += dueCount - sentCount
	return sentCount
}

func (m *queueModel) countIdleConnections() (idleCount int) {
	m.runLocked(func() {
		if idleCount = max(m.connectionCount-m.pendingCount, 0); m.pendingCount > 0 {
			idleCount = min(idleCount, capacityPerMillisecond)
		}
	})
	return idleCount
}

func (m *queueModel) offerRequest(ctx context.Context, result *loadResult) {
	kind := Read
	if m.random.Float64() < writeShare {
		kind = Write
	}
	m.runLocked(func() { m.addPending(result, 1) })
	go func() {
		request := queuedRequest{result: result, arrivalTime: time.Now()}
		isAdmitted := m.controller.Admit(ctx, kind)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if !isAdmitted {
			result.refusedCounts[kind]++
			m.addPending(result, -1)
			return
		}
		request.activity, request.admissionTime = m.controller.StartActivity(ctx, kind), time.Now()
		if kind == Read && m.skipsReads {
			m.serveRequest(request)
		} else {
			m.queue = append(m.queue, request)
		}
	}()
	synctest.Wait()
}

func (m *queueModel) addPending(result *loadResult, count int) {
	if result == &m.result {
		m.pendingCount += count
	}
}

func (m *queueModel) serveRequest(r queuedRequest) {
	r.activity.End(true)
	m.addPending(r.result, -1)
	r.result.servedCounts[r.activity.kind]++
	r.result.maxLatency = max(r.result.maxLatency, time.Since(r.arrivalTime))
}

package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// targetBatchDuration keeps reads that wait for the disk from queuing behind each other while workers are idle.
const targetBatchDuration = time.Millisecond

const (
	// A read is refused as soon as its wait is predicted to exceed maxPredictedQueueTime.
	maxPredictedQueueTime = 2500 * time.Millisecond
	// maxReadQueueTime applies if the throughput falls after that prediction. It is below protocol.UnavailableTimeout, so
	// that a caller learns of an overload before it gives up.
	maxReadQueueTime = 2900 * time.Millisecond
)

var errReadQueueIsSlow = protocol.Errorf(protocol.Code_OVERLOADED,
	"the queue of reads takes over %v", maxPredictedQueueTime)

type queuedRead struct {
	read      func(error)
	queueTime time.Time
}

type readPoolLimits struct {
	// workerCount is the number of reads that may wait for the disk at a time.
	workerCount int
	// batchSize is the most reads that a worker takes for one wake-up.
	batchSize      int
	maxActiveCount int64
}

var (
	// The limit holds the lookups that wait out an election at peak load.
	lookupPoolLimits = readPoolLimits{workerCount: 64, batchSize: 16, maxActiveCount: 1 << 17}
	queryPoolLimits  = readPoolLimits{workerCount: 16, batchSize: 1, maxActiveCount: 1 << 12}
	// A gateway has one read of the access keys in progress.
	accessKeyPoolLimits = readPoolLimits{workerCount: 4, batchSize: 1, maxActiveCount: 1 << 12}
)

// readBarrier is the part of *consensus.Node that makes a read linearizable (R8).
type readBarrier interface {
	StartRead(scope consensus.Scope, callback func(error))
}

// readPool runs linearizable reads on a fixed set of goroutines. A ReadIndex round releases many reads at once on a
// goroutine of package consensus, which only appends them to a queue: it neither reads the disk nor wakes a goroutine
// for each.
type readPool struct {
	barrier     readBarrier
	limits      readPoolLimits
	activeCount atomic.Int64
	isStopping  atomic.Bool
	// readDuration is the mean time.Duration of a read in the last batch.
	readDuration atomic.Int64
	// wakeup is pending while reads are queued that no awake worker is about to take.
	wakeup async.Signal

	mutex     sync.Mutex
	queue     []queuedRead
	drainRate drainRate
}

func newReadPool(barrier readBarrier, limits readPoolLimits) *readPool {
	return &readPool{barrier: barrier, limits: limits, wakeup: async.NewSignal()}
}

// start calls read(nil) on a worker once scope reflects everything that was acknowledged before this call, or
// calls read with the reason why it cannot; that call must not block. start itself does not block.
func (p *readPool) start(scope consensus.Scope, read func(error)) {
	if !p.admit(read) {
		return
	}
	p.barrier.StartRead(scope, func(err error) {
		if err != nil {
			p.finish(read, protocol.Errorf(protocol.Code_UNAVAILABLE, "%v", err))
			return
		}
		p.enqueue(read)
	})
}

// startUnconfirmed is start without the barrier.
func (p *readPool) startUnconfirmed(read func(error)) {
	if p.admit(read) {
		p.enqueue(read)
	}
}

// admit counts read as active, or fails it.
func (p *readPool) admit(read func(error)) bool {
	count := p.activeCount.Add(1)
	switch {
	case count > p.limits.maxActiveCount:
		p.finish(read, protocol.Errorf(protocol.Code_OVERLOADED, "%d reads are in progress", count-1))
	case !p.isAccepting():
		p.finish(read, protocol.Errorf(protocol.Code_UNAVAILABLE, "coordinator is stopping"))
	default:
		return true
	}
	return false
}

func (p *readPool) finish(read func(error), err error) {
	read(err)
	p.activeCount.Add(-1)
}

func (p *readPool) enqueue(read func(error)) {
	queued := queuedRead{read, time.Now()}
	p.mutex.Lock()
	if p.isExcess(len(p.queue), 0) {
		p.mutex.Unlock()
		p.finish(read, errReadQueueIsSlow)
		return
	}
	p.queue = append(p.queue, queued)
	wasEmpty := len(p.queue) == 1
	p.mutex.Unlock()
	if wasEmpty {
		p.wakeup.Notify()
	}
}

// isExcess reports whether a read would wait over maxPredictedQueueTime at queueIndex. It requires the mutex.
func (p *readPool) isExcess(queueIndex int, elapsed time.Duration) bool {
	rate, isKnown := p.drainRate.getRate()
	return isKnown && queueIndex >= p.limits.workerCount+int(rate*max(maxPredictedQueueTime-elapsed, 0).Seconds())
}

// removeExcess removes the reads that arrived before the rate was known, and would wait too long. It requires the
// mutex.
func (p *readPool) removeExcess(now time.Time) (excess []queuedRead) {
	kept := p.queue[:0]
	for _, queued := range p.queue {
		if !p.isExcess(len(kept), now.Sub(queued.queueTime)) {
			kept = append(kept, queued)
		} else {
			excess = append(excess, queued)
		}
	}
	p.queue = kept
	return excess
}

// takeBatch removes the oldest reads from the queue, and wakes another worker for the rest.
func (p *readPool) takeBatch() []queuedRead {
	fittingCount := 1 + int(int64(targetBatchDuration)/max(p.readDuration.Load(), 1))
	p.mutex.Lock()
	count := min(len(p.queue), p.limits.batchSize, fittingCount)
	batch, rest := p.queue[:count], p.queue[count:]
	p.queue = rest
	var excess []queuedRead
	if len(rest) == 0 {
		p.drainRate = drainRate{}
	} else if now := time.Now(); p.drainRate.recordBatch(now, count) {
		excess = p.removeExcess(now)
	}
	p.mutex.Unlock()
	if len(rest) > 0 {
		p.wakeup.Notify()
	}
	for _, queued := range excess {
		p.finish(queued.read, errReadQueueIsSlow)
	}
	return batch
}

// run serves reads until ctx is done.
func (p *readPool) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range p.limits.workerCount {
		workers.Go(func() { p.runWorker(ctx) })
	}
	workers.Wait()
}

func (p *readPool) runWorker(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.wakeup:
			p.runBatch(p.takeBatch())
		}
	}
}

func (p *readPool) runBatch(batch []queuedRead) {
	startTime := time.Now()
	for _, queued := range batch {
		var err error
		if startTime.Sub(queued.queueTime) > maxReadQueueTime && p.activeCount.Load() > int64(p.limits.workerCount) {
			err = errReadQueueIsSlow
		}
		p.finish(queued.read, err)
	}
	if len(batch) > 0 {
		p.readDuration.Store(int64(time.Since(startTime)) / int64(len(batch)))
	}
}

func (p *readPool) stopAccepting() {
	p.isStopping.Store(true)
}

func (p *readPool) isAccepting() bool {
	return !p.isStopping.Load()
}

func (p *readPool) isIdle() bool {
	return p.activeCount.Load() == 0
}

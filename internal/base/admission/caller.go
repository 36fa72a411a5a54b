package admission

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// arrivalDecay makes callerLoad.arrivalRate a mean over about one second.
	arrivalDecay = 1 - 1/float64(samplesPerSecond)
	// A caller without active requests is forgotten below minArrivalRate.
	minArrivalRate = 0.3
)

// Caller is a source of requests that is entitled to an equal share, such as an access key. It belongs to one spool.
// The zero value is ready to use.
type Caller struct {
	// loads belongs to firstController. otherLoads maps each further *Controller to its *callerLoads.
	firstController atomic.Pointer[Controller]
	loads           callerLoads
	otherLoads      sync.Map
	// SpoolBytes is the caller's part of the spool's Quota.
	SpoolBytes atomic.Int64
}

// HasRivals reports whether other callers have sent requests recently.
func (c *Caller) HasRivals() bool {
	hasRivals := c.loads[allRequests].hasRivals.Load()
	for _, loads := range c.otherLoads.Range {
		hasRivals = hasRivals || loads.(*callerLoads)[allRequests].hasRivals.Load()
	}
	return hasRivals
}

// getLoad returns what l knows about the caller.
func (c *Caller) getLoad(l *limiter) *callerLoad {
	first := c.firstController.Load()
	if first == nil {
		c.firstController.CompareAndSwap(nil, l.controller)
		first = c.firstController.Load()
	}
	if first == l.controller {
		return &c.loads[l.scope]
	}
	loads, isKnown := c.otherLoads.Load(l.controller)
	if !isKnown {
		loads, _ = c.otherLoads.LoadOrStore(l.controller, new(callerLoads))
	}
	return &loads.(*callerLoads)[l.scope]
}

type callerLoads [scopeCount]callerLoad

// callerLoad is what one limiter knows about a caller. It requires the limiter's mutex.
type callerLoad struct {
	activeCount int
	arrivalRate float64
	isListed    bool
	// hasRivals says that the limiter had other callers at its last sample. It may be read without the mutex.
	hasRivals atomic.Bool
}

// shareTable divides a limiter's throughput among its recent callers.
type shareTable struct {
	loads []*callerLoad
	// fairRate is an equal share of the throughput that the callers below it leave.
	fairRate float64
}

func (t *shareTable) recordArrival(load *callerLoad) {
	if load.arrivalRate++; !load.isListed {
		load.isListed, t.loads = true, append(t.loads, load)
	}
}

// isBelowShare reports whether a caller sends less than its share of the throughput, or holds less than its share of
// limit. Neither can apply to all callers of a full limiter.
func (t *shareTable) isBelowShare(load *callerLoad, limit int, throughput float64) bool {
	maxActiveCount := maxShareBacklog * max(limit, computeLimit(throughput, overloadHorizon))
	return len(t.loads) > 1 &&
		(load.arrivalRate < t.fairRate && load.activeCount < maxActiveCount || load.activeCount < limit/len(t.loads))
}

// update multiplies the arrival rates by decay and divides throughput anew.
func (t *shareTable) update(decay, throughput float64) {
	rates := make([]float64, 0, len(t.loads))
	t.loads = slices.DeleteFunc(t.loads, func(load *callerLoad) bool {
		load.arrivalRate *= decay
		if load.isListed = load.arrivalRate >= minArrivalRate || load.activeCount > 0; load.isListed {
			rates = append(rates, load.arrivalRate)
		}
		return !load.isListed
	})
	for _, load := range t.loads {
		load.hasRivals.Store(len(t.loads) > 1)
	}
	slices.Sort(rates)
	t.fairRate = 0
	for index, rate := range rates {
		// The minimum keeps the busiest caller subject to the limit while the throughput is overestimated.
		if t.fairRate = min(throughput/float64(len(rates)-index), rate); t.fairRate < rate {
			return
		}
		throughput -= rate
	}
}

// Package admission refuses excess requests before they reach the cluster.
package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// minLimit requests may always be active, so that a burst needs no history.
	minLimit = 8192
	// A backlog of burstHorizon at the recent throughput is accepted, which covers an election.
	burstHorizon = 1200 * time.Millisecond
	// For overloadDuration after a refusal only overloadHorizon is, which keeps a standing queue short.
	overloadHorizon  = 200 * time.Millisecond
	overloadDuration = time.Second

	sampleInterval     = 500 * time.Millisecond
	throughputHalfLife = 10 * time.Second
)

// Limiter bounds the active requests of one kind by the number that the cluster has recently served in a fixed time.
// The queueing delay then stays below the timeouts whatever the cluster's capacity, so an overloaded cluster does no
// work for requests that have been abandoned. The zero value is ready to use.
type Limiter struct {
	activeCount     atomic.Int64
	servedCount     atomic.Int64
	sample          atomic.Pointer[throughputSample]
	lastRefusalTime atomic.Pointer[time.Time]
}

type throughputSample struct {
	time        time.Time
	servedCount int64
	// peakPerSecond is the decaying maximum of the throughput.
	peakPerSecond float64
}

// CheckAdmission fails with Code_OVERLOADED if no further request should start.
func (l *Limiter) CheckAdmission() error {
	activeCount := l.activeCount.Load()
	if activeCount < minLimit {
		return nil
	}
	now, horizon := time.Now(), burstHorizon
	if refusalTime := l.lastRefusalTime.Load(); refusalTime != nil && now.Sub(*refusalTime) < overloadDuration {
		horizon = overloadHorizon
	}
	if sample := l.sample.Load(); sample != nil && float64(activeCount) < sample.peakPerSecond*horizon.Seconds() {
		return nil
	}
	l.lastRefusalTime.Store(&now)
	return protocol.Errorf(protocol.Code_OVERLOADED, "more requests are waiting than the cluster serves in %v", horizon)
}

// RecordStart counts a request as active until RecordEnd.
func (l *Limiter) RecordStart() {
	l.activeCount.Add(1)
}

// RecordEnd ends an active request. wasServed is false if the cluster was unavailable to it.
func (l *Limiter) RecordEnd(wasServed bool) {
	l.activeCount.Add(-1)
	if !wasServed {
		return
	}
	previous := l.sample.Load()
	servedCount := l.servedCount.Add(1)
	if previous != nil && time.Since(previous.time) < sampleInterval {
		return
	}
	next := &throughputSample{time: time.Now(), servedCount: servedCount}
	if previous != nil {
		seconds := next.time.Sub(previous.time).Seconds()
		decayedPeak := previous.peakPerSecond * math.Exp2(-seconds/throughputHalfLife.Seconds())
		next.peakPerSecond = max(float64(servedCount-previous.servedCount)/seconds, decayedPeak)
	}
	l.sample.CompareAndSwap(previous, next)
}

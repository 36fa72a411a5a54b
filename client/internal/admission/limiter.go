// Package admission refuses excess requests before they reach the cluster.
package admission

import (
	"sync/atomic"
	"time"
)

// Kind is the kind of a request.
type Kind int

// Values of Kind.
const (
	Read Kind = iota
	Write
	kindCount
)

const (
	// minBurstLimit requests may be active at once without any history.
	minBurstLimit = 8192
	// A backlog of burstWindow at the recent throughput is not yet an overload, which covers an election.
	burstWindow = 1200 * time.Millisecond

	// An overload ends overloadDuration after the last refusal. Until then, shorter windows keep the queues short.
	overloadDuration = time.Second
	overloadWindow   = 100 * time.Millisecond
	minOverloadLimit = 256
	// Writes have a limit of their own too, because fast reads would hide a queue at the disks.
	overloadWriteWindow   = 300 * time.Millisecond
	minOverloadWriteLimit = 64
	// maxWriteShare is the part of the limit that writes can take from reads, which keeps reads going while writes wait
	// for slow or missing volumes.
	maxWriteShare = 0.75
)

// Limiter bounds the active requests by the number that the cluster has recently served in a fixed time. The queueing
// delay then stays below the timeouts whatever the cluster's capacity, so an overloaded cluster does no work for
// requests that have been abandoned. Reads and writes share the limit, so neither starves the other. The zero value is
// ready to use.
type Limiter struct {
	activeCounts [kindCount]atomic.Int64
	servedCounts [kindCount]atomic.Int64
	sample       atomic.Pointer[throughputSample]
	// overloadEndTime is nil before the first overload.
	overloadEndTime atomic.Pointer[time.Time]
}

// Admit reports whether a request of kind may start. A refusal begins or extends an overload.
func (l *Limiter) Admit(kind Kind) bool {
	readCount, writeCount := float64(l.activeCounts[Read].Load()), float64(l.activeCounts[Write].Load())
	if readCount+writeCount < minOverloadWriteLimit {
		return true
	}
	limit, writeLimit := l.computeLimits()
	isAdmitted := readCount+min(writeCount, maxWriteShare*limit) < limit
	if kind == Write {
		isAdmitted = readCount+writeCount < limit && writeCount < writeLimit
	}
	if !isAdmitted {
		l.RecordOverload()
	}
	return isAdmitted
}

func (l *Limiter) computeLimits() (limit, writeLimit float64) {
	var sample throughputSample
	if latest := l.sample.Load(); latest != nil {
		sample = *latest
	}
	if l.isOverloaded() {
		return sample.computeOverloadLimits()
	}
	burstLimit := max(minBurstLimit, sample.countServedWithin(burstWindow))
	return burstLimit, burstLimit
}

// RecordOverload begins or extends an overload. Call it when another limit, here or in the cluster, refuses a request.
func (l *Limiter) RecordOverload() {
	l.overloadEndTime.Store(new(time.Now().Add(overloadDuration)))
}

func (l *Limiter) isOverloaded() bool {
	endTime := l.overloadEndTime.Load()
	return endTime != nil && time.Until(*endTime) > 0
}

// RecordStart counts a request as active until RecordEnd.
func (l *Limiter) RecordStart(kind Kind) {
	l.activeCounts[kind].Add(1)
}

// RecordEnd ends an active request. wasServed is false if the cluster was unavailable to it.
func (l *Limiter) RecordEnd(kind Kind, wasServed bool) {
	l.activeCounts[kind].Add(-1)
	if !wasServed {
		return
	}
	l.servedCounts[kind].Add(1)
	if previous := l.sample.Load(); previous == nil || time.Since(previous.time) >= sampleInterval {
		l.takeSample(previous)
	}
}

func (l *Limiter) takeSample(previous *throughputSample) {
	next := &throughputSample{time: time.Now()}
	for kind := range kindCount {
		next.activeCounts[kind], next.servedCounts[kind] = l.activeCounts[kind].Load(), l.servedCounts[kind].Load()
	}
	if previous != nil {
		next.deriveFrom(previous, l.isOverloaded())
	}
	if l.sample.CompareAndSwap(previous, next) && next.backlogScore > maxBacklogScore {
		l.RecordOverload()
	}
}

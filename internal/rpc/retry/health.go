package retry

import (
	"sync/atomic"
	"time"
)

// unresponsiveTimeout is the age at which an unanswered probe distinguishes a paused node from a busy one.
const unresponsiveTimeout = 100 * time.Millisecond

// Probe starts a cheap call to a node without blocking, and calls done exactly once.
type Probe func(done func(err error))

// Health is one process's opinion of a node. It only orders and avoids nodes: a suspected node is still used when no
// other can serve. A suspicion ends after a successful probe, so no request pays for testing a paused node.
type Health struct {
	probe             Probe
	suspicionDuration time.Duration
	// suspicionEnd is nil while the node is trusted.
	suspicionEnd atomic.Pointer[time.Time]
	// slownessStart is nil unless MarkSlow has been called since the last reply.
	slownessStart atomic.Pointer[time.Time]
	// probeStart is nil unless a probe is outstanding.
	probeStart atomic.Pointer[time.Time]
	// lastProbeSuccess is nil until a probe has succeeded.
	lastProbeSuccess atomic.Pointer[time.Time]
	// isListedSlow is nil unless the node takes part in ranking.
	isListedSlow func() bool
	roundTrips   atomic.Pointer[roundTripSamples]
	// isLocal is the argument of PreferWhileLocal, or nil.
	isLocal func() bool
}

// NewHealth returns the health of a trusted node whose suspicions last at least suspicionDuration.
func NewHealth(suspicionDuration time.Duration, probe Probe) *Health {
	return &Health{probe: probe, suspicionDuration: suspicionDuration}
}

// MarkSuspected records that the node failed, or was slow compared with another.
func (h *Health) MarkSuspected() {
	h.extendSuspicion(h.suspicionDuration)
}

// MarkSlow is MarkSuspected for twice the time since its first call after the last RecordReply, if that is shorter.
// One slow call then costs the node only the round trip of a probe.
func (h *Health) MarkSlow() {
	start := h.slownessStart.Load()
	if start == nil {
		start = new(time.Now())
		h.slownessStart.Store(start)
	}
	h.extendSuspicion(min(2*time.Since(*start), h.suspicionDuration))
}

func (h *Health) extendSuspicion(duration time.Duration) {
	end := time.Now().Add(duration)
	if previous := h.suspicionEnd.Load(); previous == nil || end.After(*previous) {
		h.suspicionEnd.Store(&end)
	}
}

// ClearSuspicion records that the node served a call promptly.
func (h *Health) ClearSuspicion() {
	if h.suspicionEnd.Load() != nil {
		h.suspicionEnd.Store(nil)
	}
}

// RecordReply records that the node answered some call, however late. An outstanding probe then counts as overdue only
// from now on: it is waiting in a queue, possibly this process's own, and the node is not paused.
func (h *Health) RecordReply() {
	if h.slownessStart.Load() != nil {
		h.slownessStart.Store(nil)
	}
	if start := h.probeStart.Load(); start != nil {
		h.probeStart.CompareAndSwap(start, new(time.Now()))
	}
}

// IsSuspected reports whether the node should be avoided. It starts a probe if one is due.
func (h *Health) IsSuspected() bool {
	end := h.suspicionEnd.Load()
	if end != nil && !time.Now().Before(*end) {
		h.startProbe()
	}
	return end != nil
}

// IsUnresponsive reports whether a probe is overdue, and starts one if none is outstanding. Abandoning a call to such
// a node duplicates no work, so it needs no Budget.
func (h *Health) IsUnresponsive() bool {
	if start := h.probeStart.Load(); start != nil {
		return time.Since(*start) >= unresponsiveTimeout
	}
	h.startProbe()
	return false
}

// isSilent reports whether no probe has succeeded within duration, and starts one if none is outstanding.
func (h *Health) isSilent(duration time.Duration) bool {
	h.startProbe()
	successTime := h.lastProbeSuccess.Load()
	return successTime == nil || time.Since(*successTime) >= duration
}

func (h *Health) startProbe() {
	if h.probeStart.Load() != nil || !h.probeStart.CompareAndSwap(nil, new(time.Now())) {
		return
	}
	startTime := time.Now()
	h.probe(func(err error) {
		defer h.probeStart.Store(nil)
		h.recordRoundTrip(startTime, err)
		if err != nil {
			h.MarkSuspected()
			return
		}
		h.lastProbeSuccess.Store(new(time.Now()))
		if end := h.suspicionEnd.Load(); end != nil && !time.Now().Before(*end) {
			h.suspicionEnd.CompareAndSwap(end, nil)
		}
	})
}

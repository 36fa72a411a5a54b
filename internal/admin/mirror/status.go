package mirror

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Status describes a running mirror. Its JSON form is the output of 'zalstore mirror --json'.
type Status struct {
	// LagSeconds is the age of the oldest change that the destination may lack.
	LagSeconds float64 `json:"lag_seconds"`
	// IsListing is true during the initial copy, and during a later comparison of all keys.
	IsListing    bool `json:"listing"`
	PendingCount int  `json:"pending_count"`
	// FailingCount is the number of pending keys whose last attempt failed.
	FailingCount int `json:"failing_count"`
	// The other counts begin with the run.
	CopiedCount  int64 `json:"copied_count"`
	CopiedBytes  int64 `json:"copied_bytes"`
	DeletedCount int64 `json:"deleted_count"`
}

type counters struct {
	copiedCount, copiedBytes, deletedCount, failureCount atomic.Int64
	delays                                               prometheus.Histogram
}

func (c *counters) recordVisit(visited change) {
	if !visited.IsListed {
		c.delays.Observe(time.Since(visited.Since).Seconds())
	}
}

func (s *state) isListing() bool {
	return !s.Listing.Since.IsZero()
}

// getOldestUnreadTime returns the time of the oldest change that may be missing from Pending.
func (s *state) getOldestUnreadTime() time.Time {
	if s.isListing() && s.Listing.Since.Before(s.CursorTime) {
		return s.Listing.Since
	}
	return s.CursorTime
}

func (m *mirror) getStatus() Status {
	b := m.backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status := Status{
		IsListing: b.position.isListing() || m.isComparing.Load(), PendingCount: len(b.tasks),
		CopiedCount: m.counters.copiedCount.Load(), CopiedBytes: m.counters.copiedBytes.Load(),
		DeletedCount: m.counters.deletedCount.Load(),
	}
	oldest := b.position.getOldestUnreadTime()
	for _, t := range b.tasks {
		if t.Since.Before(oldest) {
			oldest = t.Since
		}
		if t.err != nil {
			status.FailingCount++
		}
		status.IsListing = status.IsListing || t.IsListed
	}
	status.LagSeconds = max(time.Since(oldest), 0).Round(time.Millisecond).Seconds()
	return status
}

func (m *mirror) registerMetrics() {
	m.counters.delays = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "zalstore_mirror_delay_seconds", Help: "Time from an event until its key was mirrored.",
		Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300, 3600},
	})
	if m.Registerer == nil {
		return
	}
	newGauge := func(name, help string, get func(Status) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return get(m.getStatus())
		})
	}
	newCounter := func(name, help string, value *atomic.Int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			return float64(value.Load())
		})
	}
	m.Registerer.MustRegister(m.counters.delays,
		newGauge("zalstore_mirror_lag_seconds", "Age of the oldest change that the destination may lack.",
			func(status Status) float64 { return status.LagSeconds }),
		newGauge("zalstore_mirror_failing_keys", "Keys whose last attempt failed.",
			func(status Status) float64 { return float64(status.FailingCount) }),
		newCounter("zalstore_mirror_copied_objects_total", "Objects written to the destination.", &m.counters.copiedCount),
		newCounter("zalstore_mirror_copied_bytes_total", "Size of the objects written to the destination.",
			&m.counters.copiedBytes),
		newCounter("zalstore_mirror_deleted_objects_total", "Deletes sent to the destination.", &m.counters.deletedCount),
		newCounter("zalstore_mirror_failures_total", "Attempts to mirror a key that failed.", &m.counters.failureCount))
}

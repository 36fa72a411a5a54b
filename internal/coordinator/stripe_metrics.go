package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zalvora/zalstore/internal/protocol"
)

// getStripeStatus has only the counts on a follower.
func (c *coordinator) getStripeStatus() *protocol.StripeStatus {
	if leader := c.leadership.Load(); leader != nil {
		return leader.transitions.GetStatus()
	}
	return &protocol.StripeStatus{Counts: c.store.GetStripeCounts()}
}

func (c *coordinator) registerStripeMetrics(factory promauto.Factory) {
	type status = *protocol.StripeStatus
	read := func(getValue func(status) uint64) func() float64 {
		return func() float64 { return float64(getValue(c.getStripeStatus())) }
	}
	addGauge := func(name, help string, getValue func(status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read(getValue))
	}
	addCounter := func(name, help string, getValue func(status) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, read(getValue))
	}
	addGauge("zalstore_stripes", "Chunks that are stored as stripes.",
		func(s status) uint64 { return s.Counts.CountChunks() })
	addGauge("zalstore_stripes_unseparable", "Stripes that are too wide to survive the loss of a failure domain.",
		func(s status) uint64 { return s.Counts.CountUnseparable() })
	addGauge("zalstore_striped_bytes", "Size of the content in STANDARD_IA, without parity.",
		func(s status) uint64 { return s.Counts.SumChunkBytes() })
	addGauge("zalstore_former_replica_bytes", "Disk space of the replicas that stripes keep until a backup.",
		func(s status) uint64 { return s.Counts.GetFormerReplicaBytes() })
	addGauge("zalstore_conversion_backlog_bytes", "Size of the objects that this leader has yet to convert to stripes.",
		(*protocol.StripeStatus).GetBacklogBytes)
	addGauge("zalstore_conversion_stalled", "1 on a leader whose conversion is paused, or has left chunks that failed.",
		func(s status) uint64 { return toGauge(s.PauseReason != "" || s.LastFailure != "") })
	addCounter("zalstore_conversions_total", "Chunks converted to stripes in the current leader term.",
		(*protocol.StripeStatus).GetConvertedCount)
	addCounter("zalstore_converted_bytes_total", "Size of the chunks converted in the current leader term.",
		(*protocol.StripeStatus).GetConvertedBytes)
	addCounter("zalstore_failed_conversions_total", "Chunks left to a later scan in the current leader term.",
		(*protocol.StripeStatus).GetFailedCount)
}

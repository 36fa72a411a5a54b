package notify

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zalvora/zalstore/internal/protocol"
)

type metrics struct {
	delay            prometheus.Histogram
	failures, losses prometheus.Counter
}

// newMetrics accepts a nil registerer.
func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		delay: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "zalstore_notification_delay_seconds",
			Help:    "Time from a change until a target has acknowledged its event.",
			Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 60, 600},
		}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "zalstore_notification_failures_total", Help: "Requests that a target has not answered with 2xx.",
		}),
		losses: factory.NewCounter(prometheus.CounterOpts{
			Name: "zalstore_notification_losses_total", Help: "`zalstore:EventsLost` records that a target has acknowledged.",
		}),
	}
}

// recordBatch takes the result of sending the message of batch.
func (m metrics) recordBatch(batch *protocol.NotificationBatch, err error) {
	if err != nil {
		m.failures.Inc()
		return
	}
	if batch.Loss != nil {
		m.losses.Inc()
	}
	nowUnixMillis := time.Now().UnixMilli()
	for _, unixMillis := range batch.EventUnixMs {
		m.delay.Observe(float64(max(nowUnixMillis-unixMillis, 0)) / 1000)
	}
}

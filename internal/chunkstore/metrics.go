package chunkstore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	batchSeconds    prometheus.Histogram
	writtenBytes    prometheus.Counter
	compactedBytes  prometheus.Counter
	directReadBytes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		batchSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "zalstore_volume_group_commit_seconds", Help: "Time to write and sync one batch of records.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "zalstore_volume_written_bytes_total",
			Help: "Bytes written to segments, with footers, padding and compaction.",
		}),
		directReadBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "zalstore_volume_direct_read_bytes_total",
			Help: "Bytes of large replicas that were read past the page cache, because no cache held them.",
		}),
		compactedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "zalstore_volume_compacted_bytes_total", Help: "Bytes of records that compaction has copied.",
		}),
	}
}

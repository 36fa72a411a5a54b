package client

import "github.com/prometheus/client_golang/prometheus"

type metric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func() uint64
}

func newMetric(valueType prometheus.ValueType, name, help string, getValue func() uint64) metric {
	return metric{
		description: prometheus.NewDesc("zalstore_client_"+name, help, nil, nil), valueType: valueType,
		getValue: getValue,
	}
}

// collector reads its metrics when it is scraped.
type collector struct {
	metrics       []metric
	callDurations *prometheus.HistogramVec
}

func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	c.callDurations.Describe(descriptions)
	for _, source := range c.metrics {
		descriptions <- source.description
	}
}

func (c *collector) Collect(samples chan<- prometheus.Metric) {
	c.callDurations.Collect(samples)
	for _, source := range c.metrics {
		samples <- prometheus.MustNewConstMetric(source.description, source.valueType, float64(source.getValue()))
	}
}

func (c *Client) registerMetrics(registerer prometheus.Registerer) error {
	if registerer == nil {
		return nil
	}
	c.observer.durations = newCallDurations()
	metrics := &collector{callDurations: c.observer.durations, metrics: []metric{
		newMetric(prometheus.CounterValue, "cache_hits_total", "Chunk cache lookups that found the chunk.",
			func() uint64 { return c.cache.GetStatistics().HitCount }),
		newMetric(prometheus.CounterValue, "cache_misses_total", "Chunk cache lookups that did not find the chunk.",
			func() uint64 { return c.cache.GetStatistics().MissCount }),
		newMetric(prometheus.GaugeValue, "cache_bytes", "Memory of the chunk cache.",
			func() uint64 { return c.cache.GetStatistics().UsedBytes }),
		newMetric(prometheus.GaugeValue, "upload_buffer_bytes", "Memory reserved by uploads in progress.",
			func() uint64 { return uint64(c.uploadBudget.GetUsedBytes()) }),
		newMetric(prometheus.GaugeValue, "download_buffer_bytes", "Memory reserved by downloads in progress.",
			func() uint64 { return uint64(c.downloadBudget.GetUsedBytes()) }),
		newMetric(prometheus.GaugeValue, "spool_bytes", "Disk space reserved by slow uploads in progress.",
			func() uint64 { return uint64(c.spool.GetUsedBytes()) }),
		newMetric(prometheus.CounterValue, "hedged_reads_total", "Reads started because another replica was slow.",
			func() uint64 {
				return c.sumOverCells(func(cell *cellClient) uint64 { return cell.reader.CountHedges() })
			}),
		newMetric(prometheus.CounterValue, "inconsistent_stripes_total", "Reads whose intact fragments gave wrong bytes.",
			func() uint64 {
				return c.sumOverCells(func(cell *cellClient) uint64 { return cell.reader.CountUndecodableStripes() })
			}),
		newMetric(prometheus.CounterValue, "leaderless_rounds_total", "Read rounds that ended without the leader.",
			func() uint64 {
				return c.sumOverCells(func(cell *cellClient) uint64 { return cell.router.CountLeaderlessRounds() })
			}),
		newMetric(prometheus.CounterValue, "transaction_retries_total", "Transactions begun after a failed one.",
			func() uint64 {
				return c.sumOverCells(func(cell *cellClient) uint64 { return cell.writer.CountRetries() })
			}),
	}}
	if err := registerer.Register(metrics); err != nil {
		return err
	}
	c.unregisterMetrics = func() { registerer.Unregister(metrics) }
	return nil
}

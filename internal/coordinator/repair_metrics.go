package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/protocol"
)

// repairCollector computes the repair status once per scrape, so its metrics agree with each other.
type repairCollector struct {
	getStatus func() *protocol.RepairStatus
}

// getRepairStatus reports the backlog on a follower too, so that it never reads 0 during a change of leader.
func (c *coordinator) getRepairStatus() *protocol.RepairStatus {
	if leader := c.leadership.Load(); leader != nil {
		return leader.repair.GetStatus()
	}
	return c.repairCounter.GetBacklog()
}

// Describe implements prometheus.Collector.
func (repairCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range listRepairMetrics(&protocol.RepairStatus{}) {
		descriptions <- metric.Desc()
	}
}

// Collect implements prometheus.Collector.
func (r repairCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, metric := range listRepairMetrics(r.getStatus()) {
		metrics <- metric
	}
}

func listRepairMetrics(status *protocol.RepairStatus) []prometheus.Metric {
	newMetric := func(valueType prometheus.ValueType, name string, value uint64, help string) prometheus.Metric {
		return prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), valueType, float64(value))
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	return []prometheus.Metric{
		newMetric(gauge, "zalstore_chunks_under_replicated", status.UnderReplicatedCount,
			"Chunks with fewer than 3 intact replicas on live volumes."),
		newMetric(gauge, "zalstore_chunks_two_readable", status.Chunks.GetTwoReadableCount(),
			"Chunks with 2 intact replicas on live volumes."),
		newMetric(gauge, "zalstore_chunks_one_readable", status.Chunks.GetOneReadableCount(),
			"Chunks with 1 intact replica on a live volume."),
		newMetric(gauge, "zalstore_chunks_unreadable", status.Chunks.GetUnreadableCount(),
			"Chunks without an intact replica on a live volume."),
		newMetric(gauge, "zalstore_chunks_sharing_domain", status.SharedDomainCount,
			"Chunks with several replicas in one of 3 or more failure domains."),
		newMetric(gauge, "zalstore_chunks_sharing_domain_recounting", toGauge(status.IsRecountingSharedChunks),
			"1 while zalstore_chunks_sharing_domain is unknown."),
		newMetric(gauge, "zalstore_repair_backlog_replicas", status.BacklogCount,
			"Replicas that are damaged or on a lost or draining volume."),
		newMetric(gauge, "zalstore_repair_mass_outage", toGauge(status.IsMassOutage),
			"1 while more than 2 volumes and over a third of all are down and expected back."),
		newMetric(gauge, "zalstore_repair_deferred_replicas", status.DeferredCount,
			"Replicas whose repair waits for maintenance or a mass outage to end."),
		newMetric(gauge, "zalstore_repair_without_destination", status.NoDestinationCount,
			"Chunks that need a copy that no volume can take."),
		newMetric(gauge, "zalstore_volumes_rebalancing", status.RebalanceSourceCount,
			"Volumes that are moving replicas to emptier ones."),
		newMetric(counter, "zalstore_repair_copies_total", status.CopiedCount,
			"Replicas copied in the current leader term."),
		newMetric(counter, "zalstore_repair_copied_bytes_total", status.CopiedBytes,
			"Payload bytes copied in the current leader term."),
		newMetric(counter, "zalstore_repair_failed_copies_total", status.FailedCopyCount,
			"Copies that failed or were aborted in the current leader term."),
	}
}

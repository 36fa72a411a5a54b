package coordinator

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zalvora/zalstore/internal/protocol"
)

func toGauge(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// registerRiskMetrics registers what R21, R22, R25 and R27 say about the risks that repair does not count.
func (c *coordinator) registerRiskMetrics(factory promauto.Factory) {
	addGauge := func(name, help string, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("zalstore_root_key_missing", "1 if a raised cluster has no root key, or a volume needs one that it lacks.",
		func() uint64 { return toGauge(c.isRootKeyMissing()) })
	addGauge("zalstore_root_key_not_backed_up", "1 while no recorded backup holds the root key.",
		func() uint64 {
			status := c.store.GetEncryptionStatus()
			return toGauge(status.RootKeyHash != 0 && !status.IsBackedUp)
		})
	addGauge("zalstore_volumes_in_maintenance", "Volumes that an operator has exempted from repair.",
		func() (count uint64) {
			for _, volume := range c.liveness.GetSnapshot().Volumes {
				count += toGauge(volume.IsInMaintenance())
			}
			return count
		})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zalstore_coordinator_is_voter", Help: "1 on a voting coordinator.",
		ConstLabels: prometheus.Labels{"failure_domain": protocol.NormalizeFailureDomain(c.config.FailureDomain)},
	}, func() float64 {
		return float64(toGauge(slices.Contains(c.node.GetStatus().ListVoters(), c.config.AdvertiseAddress)))
	})
	addGauge("zalstore_clocks_disagree", "1 on a leader that refuses writes, because no majority of clocks agrees.",
		func() uint64 { return toGauge(c.node.GetStatus().IsDateUncertain) })
	addGauge("zalstore_volumes_accept_puts", "1 if the writable volumes and their failure domains suffice for a put.",
		func() uint64 { return toGauge(c.liveness.GetSnapshot().CheckWritable(0) == nil) })
}

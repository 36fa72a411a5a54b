package coordinator

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	model "github.com/prometheus/client_model/go"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Values of the label "operation".
const (
	operationPut      = "put"
	operationLookup   = "lookup"
	operationMutation = "mutation"
	operationQuery    = "query"
	operationResolve  = "resolve"
)

// registerMetrics registers metrics that are computed when they are scraped.
func (c *coordinator) registerMetrics() {
	factory := promauto.With(c.config.Registerer)
	c.durations = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "zalstore_coordinator_request_duration_seconds",
		Help:    "Time that requests spent in this coordinator. A put counts from Begin until its commit applies.",
		Buckets: prometheus.ExponentialBuckets(125e-6, 2, 17),
	}, []string{"operation"})
	addGauge := func(name, help string, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("zalstore_cluster_version", "The cluster version that this coordinator has applied.",
		func() uint64 { return uint64(c.node.GetStatus().ClusterVersion) })
	addGauge("zalstore_cluster_version_supported", "The highest cluster version that this coordinator supports.",
		func() uint64 { return uint64(protocol.SupportedClusterVersion) })
	addGauge("zalstore_txns_in_doubt", "Prepared transactions without a decision.",
		func() uint64 { return uint64(c.store.CountInDoubt()) })
	addGauge("zalstore_puts_in_doubt", "In-doubt transactions other than copies, which can take minutes.",
		c.countPutsInDoubt)
	addGauge("zalstore_backup_age_seconds",
		"Time since the last verified backup, or since the cluster formed.", func() uint64 {
			age, _ := c.store.GetBackupAge(c.node.GetStatus().LogTime)
			return uint64(age.Seconds())
		})
	addGauge("zalstore_failure_domains_writable", "Failure domains that have a writable volume.", c.countWritableDomains)
	addGauge("zalstore_lifecycles_suspended", "Buckets whose lifecycle rules are suspended, as after a restore.",
		c.store.CountSuspendedLifecycles)
	addGauge("zalstore_removals_suspended", "Buckets with Object Lock whose removals are suspended, as after a restore.",
		func() uint64 { return uint64(len(c.store.ListSuspendedRemovals())) })
	addGauge("zalstore_raft_voters", "Coordinators that vote.", c.countVoters)
	addGauge("zalstore_volumes_retaining", "Live volumes that free none of their replicas from before a restore.",
		c.countRetainingVolumes)
	addGauge("zalstore_txns_inherited", "In-doubt transactions that a leader of an earlier term prepared.",
		c.countInheritedTransactions)
	addGauge("zalstore_volumes_registered", "Volumes that have registered and have not been removed.",
		func() uint64 { return uint64(len(c.liveness.GetSnapshot().Volumes)) })
	addGauge("zalstore_volumes_refused", "Processes that the leader refuses to register as volumes; 0 on a follower.",
		c.countRefusedVolumes)
	addGauge("zalstore_volumes_ahead", "Volumes that have seen changes that the metadata lacks.",
		c.store.CountAheadVolumes)
	addGauge("zalstore_volumes_live", "Volumes that send heartbeats to this coordinator and serve reads.",
		func() uint64 { return uint64(c.liveness.GetSnapshot().ServingCount) })
	addGauge("zalstore_volumes_writable", "Live volumes that accept new replicas.",
		func() uint64 { return uint64(c.liveness.GetSnapshot().WritableCount) })
	addGauge("zalstore_volumes_slow", "Volumes that puts avoid for late votes; 0 on a follower.", c.countSlowVolumes)
	addGauge("zalstore_coordinators_slow",
		"Coordinators that are slow, or cut off from clients or volumes; 0 on a follower.",
		c.countSlowCoordinators)
	addGauge("zalstore_volumes_unreachable", "Live volumes that do not answer at their address; 0 on a follower.",
		c.countUnreachableVolumes)
	addGauge("zalstore_repair_damaged_replicas",
		"Replicas that were reported missing or corrupt and have not been replaced.",
		c.store.CountDamaged)
	c.registerRiskMetrics(factory)
	c.registerStripeMetrics(factory)
	c.registerSlotMetrics(factory)
	if c.config.Registerer != nil {
		c.config.Registerer.MustRegister(c.newNotificationCollector())
	}
	c.registerSpaceMetrics(factory)
	if c.config.Registerer != nil {
		usage := bucketUsageCollector{store: c.store, isLeader: func() bool { return c.leadership.Load() != nil }}
		c.config.Registerer.MustRegister(usage, repairCollector{getStatus: c.getRepairStatus})
	}
}

func (c *coordinator) countRefusedVolumes() uint64 {
	if leader := c.leadership.Load(); leader != nil {
		return uint64(len(leader.registry.ListRefusals()))
	}
	return 0
}

func (c *coordinator) countUnreachableVolumes() uint64 {
	if leader := c.leadership.Load(); leader != nil {
		return leader.links.CountUnreachableVolumes()
	}
	return 0
}

func (c *coordinator) countSlowCoordinators() uint64 {
	if leader := c.leadership.Load(); leader != nil {
		return leader.links.CountSlowCoordinators()
	}
	return 0
}

func (c *coordinator) countSlowVolumes() (count uint64) {
	for _, volume := range c.liveness.GetSnapshot().Volumes {
		count += toGauge(volume.SlowReason != "" && c.leadership.Load() != nil)
	}
	return count
}

func (c *coordinator) countVoters() uint64 {
	return uint64(len(c.node.GetStatus().ListVoters()))
}

func (c *coordinator) countWritableDomains() uint64 {
	domains := map[string]bool{}
	for _, volume := range c.liveness.GetSnapshot().Volumes {
		if volume.IsWritable {
			domains[volume.FailureDomain] = true
		}
	}
	return uint64(len(domains))
}

func (c *coordinator) countRetainingVolumes() (count uint64) {
	for _, volume := range c.liveness.GetSnapshot().Volumes {
		if volume.IsLive && c.liveness.GetHeartbeat(volume.VolumeId).GetIsRetaining() {
			count++
		}
	}
	return count
}

func (c *coordinator) countPutsInDoubt() (count uint64) {
	for _, prepare := range c.store.ListInDoubt() {
		if prepare.IsClientWrite() {
			count++
		}
	}
	return count
}

func (c *coordinator) countInheritedTransactions() (count uint64) {
	firstID := protocol.NewTransactionID(c.node.GetStatus().Term, 0)
	for _, prepare := range c.store.ListInDoubt() {
		if prepare.TransactionId < firstID {
			count++
		}
	}
	return count
}

func (c *coordinator) getActivity(context.Context, *protocol.Empty) (*protocol.Activity, error) {
	activity := &protocol.Activity{IsReady: true, RestoredFileCount: c.config.getRestoredFileCount()}
	activity.FilterCacheRatio, activity.Release = c.store.GetFilterCacheRatio(), c.config.Release
	activity.FailureDomain = c.config.FailureDomain
	if reason := c.unreadyReason.Load(); reason != nil {
		activity.IsReady, activity.UnreadyReason = false, *reason
	}
	activity.FileSystem, activity.IsDiskFull = c.config.diskSpace.usage.Load(), c.config.diskSpace.isFull.Load()
	for _, operation := range []string{operationPut, operationLookup, operationMutation} {
		var metric model.Metric
		if err := c.durations.WithLabelValues(operation).(prometheus.Metric).Write(&metric); err != nil {
			return nil, fmt.Errorf("read the %s histogram: %w", operation, err)
		}
		histogram := &protocol.OperationActivity{Operation: operation, Count: metric.Histogram.GetSampleCount()}
		for _, bucket := range metric.Histogram.Bucket {
			histogram.BucketUpperSeconds = append(histogram.BucketUpperSeconds, bucket.GetUpperBound())
			histogram.CumulativeCounts = append(histogram.CumulativeCounts, bucket.GetCumulativeCount())
		}
		activity.Operations = append(activity.Operations, histogram)
	}
	return activity, nil
}

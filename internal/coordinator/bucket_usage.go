package coordinator

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	byteCountRetryInterval = time.Second
	// byteCountPauseFactor keeps the count's reads below a tenth of one core.
	byteCountPauseFactor = 9
)

// runByteCounts adds up the sizes of the objects that the buckets had at the raise. Its progress is logged, so each
// leader continues the work of the last.
func (l *leadership) runByteCounts(ctx context.Context) {
	for async.Sleep(ctx, byteCountRetryInterval) {
		if l.store.GetClusterVersion() == protocol.ClusterVersion0 {
			continue
		}
		err := l.completeByteCounts(ctx)
		if err == nil {
			return // Every later bucket is counted from its creation.
		}
		l.config.Logger.Debug("counting the bytes of the buckets was interrupted", "error", err)
	}
}

func (l *leadership) completeByteCounts(ctx context.Context) error {
	usages, err := l.store.ListBucketUsage()
	for name, usage := range usages {
		if err == nil && !usage.HasBytes {
			err = l.completeByteCount(ctx, name)
		}
	}
	return err
}

func (l *leadership) completeByteCount(ctx context.Context, bucketName string) error {
	for {
		startTime := time.Now()
		step, err := l.store.PlanByteCountStep(bucketName)
		if step == nil {
			return err
		}
		pause := byteCountPauseFactor * time.Since(startTime)
		command := &protocol.Command{Operation: &protocol.Command_AdvanceByteCount{AdvanceByteCount: step}}
		if _, err := l.proposer.Apply(ctx, command); err != nil {
			return err
		}
		if !async.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

var (
	bucketObjectsMetric = prometheus.NewDesc("zalstore_bucket_objects",
		"Objects in a bucket; only on the leader.", []string{"bucket"}, nil)
	bucketBytesMetric = prometheus.NewDesc("zalstore_bucket_bytes",
		"Size of a bucket's objects, without replication; only on the leader, once it is counted.", []string{"bucket"}, nil)
	bucketNoncurrentBytesMetric = prometheus.NewDesc("zalstore_bucket_noncurrent_bytes",
		"Size of a versioned bucket's noncurrent versions, without replication; only on the leader.",
		[]string{"bucket"}, nil)
)

// bucketUsageCollector exports nothing on a follower, because a cluster may have 10,000 buckets.
type bucketUsageCollector struct {
	store    *metadata.Store
	isLeader func() bool
}

func (bucketUsageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- bucketObjectsMetric
	descriptions <- bucketBytesMetric
	descriptions <- bucketNoncurrentBytesMetric
}

func (c bucketUsageCollector) Collect(samples chan<- prometheus.Metric) {
	if !c.isLeader() {
		return
	}
	usages, _ := c.store.ListBucketUsage() // The store reports its own failure, and the other metrics stay readable.
	for name, usage := range usages {
		samples <- prometheus.MustNewConstMetric(bucketObjectsMetric, prometheus.GaugeValue, float64(usage.ObjectCount), name)
		if usage.HasBytes {
			samples <- prometheus.MustNewConstMetric(bucketBytesMetric, prometheus.GaugeValue, float64(usage.Bytes), name)
		}
		if c.store.HasVersioning(name) {
			samples <- prometheus.MustNewConstMetric(
				bucketNoncurrentBytesMetric, prometheus.GaugeValue, float64(usage.NoncurrentBytes), name)
		}
	}
}

package benchmarks_test

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	stripedPhotoBytes       = 400_000
	conversionPutsPerSecond = 100
	stripedPhaseDuration    = 3 * time.Second
	// stableAllocationDuration exceeds the 10 s between two of a volume's passes that punch holes.
	stableAllocationDuration = 13 * time.Second
)

var (
	stripedPhotoCount   = flag.Int("striped-photos", 2000, "number of 400 KB objects that BenchmarkStripes converts")
	stripeDomainCount   = flag.Int("stripe-domains", 12, "failure domains of the 12 volumes of BenchmarkStripes")
	endsAfterConversion = flag.Bool("conversion-only", false, "end BenchmarkStripes after the conversion")
	stripeRepairRate    = flag.String("stripe-repair-rate", "32MiB/s", "repair-rate of BenchmarkStripes")
)

// BenchmarkStripes reads the same photos as replicas, as stripes on 12 volumes, and with 3 of those killed. It also
// times the conversion beside those gets and some puts, and the repair of a replaced disk.
func BenchmarkStripes(b *testing.B) {
	s := startScenario(b, scenarioOptions{
		volumeCount: 12, failureDomainCount: *stripeDomainCount, disablesCache: true, meanBytes: stripedPhotoBytes,
		variables: []string{"ZALSTORE_DELETION_GRACE=1s"},
		adjustWorkload: func(workload *bench.Workload) {
			workload.SizeSigma, workload.PutPercent, workload.KeyCount = 0, 0, *stripedPhotoCount
		},
	})
	logicalBytes := float64(*stripedPhotoCount * stripedPhotoBytes)
	s.measureGets("replicas")
	b.ReportMetric(s.sumAllocatedBytes()/logicalBytes, "replicas-allocated-factor")

	s.measureConversion()
	if *endsAfterConversion {
		return
	}
	startTime := time.Now()
	s.waitForReport("no former replica is left", func(r *health.Report) bool { return r.Stripes.FormerReplicaBytes == 0 })
	allocatedBytes, shrinkTime := s.waitForStableAllocation()
	b.ReportMetric(allocatedBytes/logicalBytes, "stripes-allocated-factor")
	b.ReportMetric(shrinkTime.Sub(startTime).Seconds(), "space-return-s")
	s.measureGets("stripes")

	destroyNodes(s.Volumes[:1])
	s.Volumes[0].Start()
	s.waitForReport("a fragment is repaired", func(r *health.Report) bool { return r.Repair.CopiedCount > 0 })
	startTime = time.Now()
	report := s.waitForReport("every stripe is complete", func(r *health.Report) bool {
		return r.Repair.UnderReplicatedCount == 0
	})
	b.ReportMetric(float64(report.Repair.CopiedCount)/time.Since(startTime).Seconds(), "reconstructions/s")

	testcluster.KillNodes(s.Volumes[9:]...)
	s.measureGets("degraded")
	s.verifyKeys()
}

// measureConversion converts all photos beside the gets, and beside puts that are just too small for the rule.
func (s *scenario) measureConversion() {
	s.MustRun("repair-rate", *stripeRepairRate)
	writer := s.preloadKeys(bench.Workload{MeanBytes: stripedPhotoBytes - 1000, PutPercent: 100, KeyCount: 1})
	ctx, stopPuts := context.WithCancel(s.b.Context())
	defer stopPuts()
	putReports := make(chan *bench.Report, 1)
	go func() {
		report, _ := writer.Measure(ctx, bench.Load{ // The only error is that of ctx.
			Rate: conversionPutsPerSecond, Concurrency: *connectionCount, Warmup: warmupDuration, Duration: time.Hour,
		})
		putReports <- report
	}()
	load := s.warmUpLoad()
	rule := client.LifecycleRule{ID: "cold", MinSize: stripedPhotoBytes - 1, Transition: &client.Transition{}}
	require.NoError(s.b, s.NewClient().SetLifecycle(s.b.Context(), bucket, rule))
	first := s.waitForReport("a chunk is converted", func(r *health.Report) bool { return r.Stripes.ChunkCount > 0 })
	startTime := time.Now()
	s.waitForReport("all chunks are converted", func(r *health.Report) bool {
		return r.Stripes.ChunkCount == uint64(*stripedPhotoCount)
	})
	timedCount := *stripedPhotoCount - int(first.Stripes.ChunkCount)
	s.b.ReportMetric(float64(timedCount)/time.Since(startTime).Seconds(), "conversions/s")
	stopPuts()
	s.reportP99Latencies("conversion", load.stop())
	s.reportP99Latencies("conversion", <-putReports)
	require.NoError(s.b, writer.DeleteKeys(s.b.Context()))
}

// measureGets reports the latency of the open loop, and the CPU time of all running nodes for each get.
func (s *scenario) measureGets(phase string) {
	sumCPUSeconds := func() (seconds float64) {
		for _, server := range slices.DeleteFunc(s.GetNodes(), func(n *node) bool { return !n.IsRunning() }) {
			seconds += s.readNodeCPUSeconds(server)
		}
		return seconds
	}
	load := s.warmUpLoad()
	initialSeconds := sumCPUSeconds()
	time.Sleep(stripedPhaseDuration)
	seconds := sumCPUSeconds() - initialSeconds
	report := load.stop()
	s.requireNoErrors(report)
	s.b.ReportMetric(report.Total[bench.OperationGet].P50Millis, phase+"-p50-ms")
	s.b.ReportMetric(report.Total[bench.OperationGet].P99Millis, phase+"-p99-ms")
	s.b.ReportMetric(1e6*seconds/(report.Rate*stripedPhaseDuration.Seconds()), phase+"-cpu-µs/get")
}

// waitForStableAllocation returns the disk space of the volumes once it has not shrunk for stableAllocationDuration,
// and the time at which it last did.
func (s *scenario) waitForStableAllocation() (allocatedBytes float64, shrinkTime time.Time) {
	allocatedBytes, shrinkTime = s.sumAllocatedBytes(), time.Now()
	for time.Since(shrinkTime) < stableAllocationDuration {
		time.Sleep(250 * time.Millisecond)
		previousBytes := allocatedBytes
		if allocatedBytes = s.sumAllocatedBytes(); allocatedBytes < previousBytes {
			shrinkTime = time.Now()
		}
	}
	return allocatedBytes, shrinkTime
}

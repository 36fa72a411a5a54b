package benchmarks_test

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/redact"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	bucket   = "photos"
	probeKey = "probe"
	// The initial keys hold preloadBytes, up to maxPreloadKeyCount objects.
	preloadBytes       = 200e6
	maxPreloadKeyCount = 10_000
	pollInterval       = 10 * time.Millisecond
)

type node = testcluster.Node

// outageFaults make a node unavailable and leave its disk intact.
var outageFaults = []outageFault{
	{name: "killed", inject: (*node).Kill, heal: (*node).Start},
	{name: "paused", inject: (*node).Pause, heal: (*node).Resume},
}

type outageFault struct {
	name         string
	inject, heal func(*node)
}

// scenarioOptions lists the differences from a default cluster under the photo workload that the flags describe.
type scenarioOptions struct {
	coordinatorCount, volumeCount, cellCount, failureDomainCount int
	// variables are added to the environment of the nodes.
	variables []string
	// disablesCache makes every get read a volume.
	disablesCache  bool
	meanBytes      int
	adjustWorkload func(*bench.Workload)
}

// scenario is a cluster that holds the initial keys of a load generator.
type scenario struct {
	*testcluster.Cluster
	b         *testing.B
	admin     *operator.Client
	s3        testcluster.S3Client
	generator *bench.Generator
	failures  *failureTimer
}

func startScenario(b *testing.B, options scenarioOptions) *scenario {
	b.Helper()
	b.ReportMetric(0, "ns/op") // 0 omits the metric.
	clusterOptions := testcluster.Options{
		CoordinatorCount: options.coordinatorCount, GatewayCount: *gatewayCount,
		VolumeCount: options.volumeCount, CellCount: options.cellCount, Executable: *executable,
		FailureDomainCount: options.failureDomainCount,
		Environment:        append(listNodeVariables(options.disablesCache), options.variables...),
	}
	cluster := testcluster.Start(b, clusterOptions)
	s := &scenario{
		Cluster: cluster, b: b, admin: cluster.NewOperator(), s3: testcluster.NewS3Client(cluster.Manifest.S3),
		failures: &failureTimer{},
	}

	workload := newWorkload(cmp.Or(options.meanBytes, *meanBytes))
	if options.adjustWorkload != nil {
		options.adjustWorkload(&workload)
	}
	s.generator = s.preloadKeys(workload)
	return s
}

func listNodeVariables(disablesCache bool) []string {
	variables := []string{fmt.Sprint("ZALSTORE_MAX_CORES=", *maxCoreCount)}
	if disablesCache {
		variables = append(variables, "ZALSTORE_CACHE_SIZE=0")
	}
	return variables
}

func newWorkload(meanBytes int) bench.Workload {
	return bench.Workload{
		MeanBytes: meanBytes, SizeSigma: 1, PutPercent: 12, KeyCount: min(preloadBytes/max(meanBytes, 1), maxPreloadKeyCount),
	}
}

func (s *scenario) preloadKeys(workload bench.Workload) *bench.Generator {
	s.b.Helper()
	stores := make([]bench.Store, *gatewayCount)
	for index := range stores {
		stores[index] = timedStore{Store: s.openStore(index), ctx: s.b.Context(), failures: s.failures}
	}
	generator, err := bench.NewGenerator(workload, stores)
	require.NoError(s.b, err)
	require.NoError(s.b, generator.Preload(s.b.Context()))
	return generator
}

func (s *scenario) openStore(gatewayIndex int) bench.Store {
	s.b.Helper()
	access := s.Manifest.S3
	store, err := bench.NewS3Store(bench.S3Config{
		Endpoint: access.Endpoints[gatewayIndex], Region: access.Region, Bucket: bucket,
		AccessKeyID: access.AccessKeyID, SecretAccessKey: redact.Secret(access.SecretAccessKey),
	})
	require.NoError(s.b, err)
	s.b.Cleanup(func() { store.Close() })
	return store
}

// waitForService returns once a put and a get of probeKey have succeeded through the first gateway.
func (s *scenario) waitForService() {
	s.b.Helper()
	expected := testcluster.GenerateContent(*meanBytes)
	s.waitUntil("a put succeeds", func() bool { return s.s3.PutBytes(s.b.Context(), bucket, probeKey, expected) == nil })
	s.waitUntil("a get succeeds", func() bool {
		actual, err := s.s3.GetBytes(s.b.Context(), bucket, probeKey)
		if err == nil {
			require.Equal(s.b, expected, actual)
		}
		return err == nil
	})
}

// waitUntil polls at a fixed interval, because the backoff of testcluster.WaitUntil would inflate a measured time.
func (s *scenario) waitUntil(description string, isMet func() bool) {
	s.b.Helper()
	ctx, cancel := context.WithTimeout(s.b.Context(), testcluster.WaitTimeout)
	defer cancel()
	for !isMet() {
		require.NoError(s.b, ctx.Err(), "waiting until %s", description)
		time.Sleep(pollInterval)
	}
}

func (s *scenario) readMetric(source *node, name string) float64 {
	s.b.Helper()
	value, err := source.ReadMetric(name)
	require.NoError(s.b, err)
	return value
}

func (s *scenario) findLeader() (leader *node, followers []*node) {
	leader = s.WaitForLeader()
	for _, coordinator := range s.Coordinators {
		if coordinator != leader {
			followers = append(followers, coordinator)
		}
	}
	return leader, followers
}

func (s *scenario) reportMillis(duration time.Duration, name string) {
	s.b.ReportMetric(float64(duration.Milliseconds()), name+"-ms")
}

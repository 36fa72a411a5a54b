package faults_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/faulthook"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/inject"
	"github.com/zalvora/zalstore/test/history"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	bucket          = "faults"
	workersPerStore = 5
	// shortLostTimeout makes repair start within a test.
	shortLostTimeout = "ZALSTORE_VOLUME_LOST_TIMEOUT=3s"
)

type node = testcluster.Node

// scenarioOptions configures startScenario. The default cluster has 3 coordinators, 6 volumes and 1 gateway.
type scenarioOptions struct {
	coordinatorCount, volumeCount   int
	cellCount                       int
	environment                     []string
	seed                            uint64
	bug                             faulthook.Bug
	usesVersions, usesExpiryAndFeed bool
}

// scenario is a cluster under a recorded workload, half of which uses S3 and half the Go client.
type scenario struct {
	*testcluster.Cluster
	t               *testing.T
	markerDirectory string
	recorder        *history.Recorder
	stores          []history.Store
	stopWorkload    func()
	usesVersions    bool
	// No link fault affects admin, directClient and directStore.
	admin        *operator.Client
	directClient *client.Client
	directStore  history.ClientStore
	// cellAdmins is indexed by cell number, and begins with admin.
	cellAdmins []*operator.Client
	// feed is nil without scenarioOptions.usesExpiryAndFeed.
	feed *history.FeedReader
	// violations holds the broken promises that the history alone does not show.
	violations []error
}

// startScenario makes t parallel, and returns once the workload is being served.
func startScenario(t *testing.T, options scenarioOptions) *scenario {
	t.Helper()
	t.Parallel()
	loadSlots <- struct{}{}
	releaseSlot := sync.OnceFunc(func() { <-loadSlots })
	t.Cleanup(releaseSlot)

	s := &scenario{t: t, markerDirectory: t.TempDir(), usesVersions: options.usesVersions}
	hookVariables := []string{
		inject.DirectoryVariable + "=" + s.markerDirectory, faulthook.BugVariable + "=" + string(options.bug),
	}
	s.Cluster = testcluster.Start(t, testcluster.Options{
		CoordinatorCount: options.coordinatorCount, VolumeCount: options.volumeCount, Executable: buildNode(t),
		CellCount: options.cellCount,
		Environment: slices.Concat(options.environment, hookVariables,
			[]string{"ZALSTORE_DELETION_GRACE=1s", "ZALSTORE_CACHE_SIZE=1MiB"}),
	})
	for _, node := range s.GetNodes() {
		node.Environment = hookVariables
	}
	for _, cell := range s.Manifest.ListCells() {
		s.cellAdmins = append(s.cellAdmins, s.NewCellOperator(cell.Number))
	}
	s.admin, s.directClient = s.cellAdmins[0], s.NewClient()
	require.NoError(t, s.directClient.CreateBucket(t.Context(), bucket))
	s.directStore = history.NewClientStore(s.directClient, bucket)
	s.stores = []history.Store{
		history.NewClientStore(s.newFaultyClient(), bucket),
		history.NewS3Store(testcluster.NewS3Client(s.Manifest.S3).Client, bucket),
	}
	s.startWorkload(options, releaseSlot)
	s.waitForService()
	return s
}

func (s *scenario) newFaultyClient() *client.Client {
	secret, err := rpc.ReadSecretFile(s.Manifest.SecretFile)
	require.NoError(s.t, err)
	network, err := rpc.NewTLSNetwork(secret)
	require.NoError(s.t, err)
	goClient, err := client.New(client.Config{
		Coordinators: s.Manifest.Coordinators, Dialer: s.getHost(goClientNode).WrapNetwork(network),
		CacheBytes: client.CacheDisabled,
	})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { goClient.Close() })
	return goClient
}

func (s *scenario) startWorkload(options scenarioOptions, onStopped func()) {
	s.recorder = history.NewRecorder()
	workload := &history.Workload{
		Recorder: s.recorder, Seed: options.seed, UsesVersions: options.usesVersions,
		ThinkTime: 25 * time.Millisecond, LargeWriteInterval: 1500 * time.Millisecond,
	}
	if isReducedSuite() {
		workload.MinOperationsPerLargeWrite = 300
	}
	if options.usesExpiryAndFeed {
		require.NoError(s.t, workload.EnableExpiry(s.t.Context(), s.directStore))
		feed, err := s.recorder.EnableFeed(s.t.Context(), s.directStore, "")
		require.NoError(s.t, err)
		s.feed = feed
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	var workers sync.WaitGroup
	if s.feed != nil {
		workers.Go(func() { s.feed.Follow(ctx, s.stores[0].(history.ClientStore)) })
	}
	for _, store := range slices.Repeat(s.stores, workersPerStore) {
		workers.Go(func() { workload.RunWorker(ctx, store) })
	}
	s.stopWorkload = func() {
		cancel()
		workers.Wait()
		onStopped()
	}
	s.t.Cleanup(s.stopWorkload)
}

// logStep logs both the history's time and the wall-clock time of the nodes' logs.
func (s *scenario) logStep(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%.3f (%s) %s",
		s.recorder.GetTime().Seconds(), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// waitForReport returns the first status report that satisfies condition.
func (s *scenario) waitForReport(description string, condition func(*health.Report) bool) (report *health.Report) {
	s.t.Helper()
	testcluster.WaitUntil(s.t, func() (err error) {
		if report, err = s.admin.GetReport(s.t.Context()); err == nil && !condition(report) {
			return fmt.Errorf("expected that %s: %+v", description, report)
		}
		return err
	})
	return report
}

func (s *scenario) waitUntilHealthy() *health.Report {
	s.t.Helper()
	for _, node := range s.GetNodes() {
		if node.IsRunning() {
			node.WaitUntilReady()
		}
	}
	return s.waitForReport("the cluster is healthy", func(report *health.Report) bool { return report.IsHealthy })
}

// findLeader waits until the cluster is healthy, and returns its leader, the leader's term and the followers.
func (s *scenario) findLeader() (leader *node, term uint64, followers []*node) {
	s.t.Helper()
	report := s.waitUntilHealthy()
	leader = s.FindNode(report.Leader)
	return leader, report.Term, excludeNodes(s.Coordinators, leader)
}

func (s *scenario) waitForTermAfter(term uint64) {
	s.t.Helper()
	s.waitForReport("a new leader is elected", func(report *health.Report) bool { return report.Term > term })
}

func (s *scenario) waitForVolumeState(volume *node, expected health.State) {
	s.t.Helper()
	s.waitForReport(fmt.Sprintf("%s is %s", volume.Name, expected), func(report *health.Report) bool {
		return slices.ContainsFunc(report.Volumes, func(actual health.VolumeReport) bool {
			return actual.Name == volume.Name && actual.State == expected
		})
	})
}

func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate *node) bool {
		return slices.Contains(excluded, candidate)
	})
}

func startNodes(nodes ...*node) {
	for _, node := range nodes {
		node.Start()
	}
}

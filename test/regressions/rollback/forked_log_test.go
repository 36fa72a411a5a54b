package rollback

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestCopyFromBeforeTheFirstWitnessesRejoins(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, forkScenario{})
}

func TestForkWithHigherTermAndLongerLogIsReplaced(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, forkScenario{termCount: 60, laterPutCount: 200})
}

func TestForkWithLongerLogIsReplacedInAnIdleCluster(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, forkScenario{termCount: 60})
}

func TestEmptyCoordinatorDoesNotCopyRunningFork(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, forkScenario{termCount: 60, hasEmptyDisk: true})
}

func TestEmptyCoordinatorDoesNotCopyForkWithoutTermIDs(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, forkScenario{
		termCount: 60, hasEmptyDisk: true, version: new(protocol.ClusterVersion0),
	})
}

func TestCopyFromBeforeTheFirstVolumeAnswersNoRequest(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		first := f.Cluster.Coordinators[0]
		nodes := slices.Concat(f.Cluster.Coordinators, f.Cluster.Volumes)
		harness.KillNodes(nodes)
		for _, node := range nodes {
			node.FS = disktest.New()
		}
		first.Start()
		time.Sleep(5 * time.Second)
		oldDisk := first.FS.(*disktest.FS).Crash(nil)
		harness.StartNodes(f.Cluster.Volumes)
		time.Sleep(5 * time.Second)
		f.Store = f.ConnectClient("second-client", 0)
		require.NoError(t, f.Store.CreateBucket(t.Context(), harness.Bucket))
		key := f.PutKeys("photo/", 1, 1000)[0]
		harness.KillNodes(nodes)

		first.FS = oldDisk
		first.Start()
		time.Sleep(10 * time.Second)
		_, err := f.ReadKey(key)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Error(t, f.Store.CreateBucket(t.Context(), "forked"))
	})
}

func TestPartitionedForkTakesNoVolumeFromTheRunningMajority(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, forkScenario{termCount: 4, laterPutCount: 3, isPartitioned: true})
}

func TestForkThatReachesOnlyVolumesDoesNotMakeThemRegister(t *testing.T) {
	requireUnwitnessedCopyRejoins(t, forkScenario{laterPutCount: 3, isPartitioned: true, reachesVolumes: true})
}

type forkScenario struct {
	// reachesVolumes limits the partition to the links between the coordinators once the old copy has started.
	reachesVolumes bool
	// isPartitioned keeps the other nodes running, and isolates the old copy while it leads alone.
	isPartitioned bool
	// The old copy leads alone for termCount terms before the volumes start.
	termCount, laterPutCount int
	// hasEmptyDisk applies to one of the later voters.
	hasEmptyDisk bool
	version      *protocol.ClusterVersion
}

func requireUnwitnessedCopyRejoins(t *testing.T, scenario forkScenario) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartForTest(t, clustertest.Config{
			CoordinatorCount: 1, VolumeCount: 4, InitialVersion: scenario.version,
			ConfigureCoordinator: func(config *coordinator.Config) { config.LogRetentionBytes = 256 },
		})
		nodes := slices.Concat(cluster.Coordinators, cluster.Volumes)
		harness.KillNodes(nodes)
		for _, node := range nodes {
			node.FS = disktest.New()
		}
		harness.StartNodes(nodes[:2])
		time.Sleep(5 * time.Second)
		f := &harness.Fixture{T: t, Cluster: cluster, Admin: cluster.NewOperator()}
		t.Cleanup(f.Admin.Close)
		first := cluster.Coordinators[0]
		oldDisk := first.FS.(*disktest.FS).Crash(nil)
		for _, node := range nodes[2:] {
			node.Start()
			time.Sleep(2 * time.Second)
		}
		var laterAddresses []string
		for range 2 {
			address := cluster.AddCoordinator().Address
			require.NoError(t, f.AddCoordinator(address))
			laterAddresses = append(laterAddresses, address)
		}
		f.Store = f.ConnectClient("client", 0)
		require.NoError(t, f.Store.CreateBucket(t.Context(), harness.Bucket))
		keys := f.PutKeys("photo/", 3, 1000)
		time.Sleep(2 * time.Second)
		if scenario.isPartitioned {
			first.Kill()
			cluster.Fabric.Isolate(first.Name)
		} else {
			harness.KillNodes(slices.Concat(cluster.Coordinators, cluster.Volumes))
		}

		cluster.CoordinatorAddresses = append(cluster.CoordinatorAddresses, laterAddresses...)
		first.FS = oldDisk
		for range scenario.termCount {
			first.Start()
			time.Sleep(4 * time.Second)
			require.NoError(t, first.Stop())
		}
		first.Start()
		if scenario.isPartitioned {
			time.Sleep(4 * time.Second)
			if scenario.reachesVolumes {
				requireForkStopsLeading(f, first)
			}
			cluster.Fabric.Heal()
		} else {
			for _, node := range slices.Backward(cluster.Volumes) {
				node.Start()
				time.Sleep(5 * time.Second)
			}
			if scenario.hasEmptyDisk {
				cluster.Coordinators[2].FS = disktest.New()
			}
			harness.StartNodes(cluster.Coordinators[1:])
		}
		time.Sleep(20 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(keys))
		f.PutKeys("later/", scenario.laterPutCount, 1000)
		time.Sleep(20 * time.Second)
		require.Empty(t, f.DescribeProblems(), "the coordinator has not rejoined")
	})
}

// requireForkStopsLeading connects the isolated fork to the volumes, but to no coordinator.
func requireForkStopsLeading(f *harness.Fixture, fork *clustertest.Node) {
	for _, node := range f.Cluster.Coordinators[1:] {
		f.Cluster.Fabric.Block(node.Name, fork.Name)
		f.Cluster.Fabric.Block(fork.Name, node.Name)
	}
	// A registration loop without latency would keep the fake clock from advancing.
	f.Cluster.Fabric.SetDelay(fork.Name, rpctest.AnyHost, 10*time.Millisecond)
	f.Cluster.Fabric.Reconnect(fork.Name)
	time.Sleep(10 * time.Second)
	require.False(f.T, f.GetRaftReport(fork).IsLeader)
	f.PutKeys("partitioned/", 3, 1000)
}

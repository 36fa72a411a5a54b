package regressions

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
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		first := f.cluster.Coordinators[0]
		nodes := slices.Concat(f.cluster.Coordinators, f.cluster.Volumes)
		killNodes(nodes)
		for _, node := range nodes {
			node.FS = disktest.New()
		}
		first.Start()
		time.Sleep(5 * time.Second)
		oldDisk := first.FS.(*disktest.FS).Crash(nil)
		startNodes(f.cluster.Volumes)
		time.Sleep(5 * time.Second)
		f.store = f.connectClient("second-client", 0)
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket))
		key := f.putKeys("photo/", 1, 1000)[0]
		killNodes(nodes)

		first.FS = oldDisk
		first.Start()
		time.Sleep(10 * time.Second)
		_, err := f.readKey(key)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Error(t, f.store.CreateBucket(t.Context(), "forked"))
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
		killNodes(nodes)
		for _, node := range nodes {
			node.FS = disktest.New()
		}
		startNodes(nodes[:2])
		time.Sleep(5 * time.Second)
		f := &fixture{t: t, cluster: cluster, admin: cluster.NewOperator()}
		t.Cleanup(f.admin.Close)
		first := cluster.Coordinators[0]
		oldDisk := first.FS.(*disktest.FS).Crash(nil)
		for _, node := range nodes[2:] {
			node.Start()
			time.Sleep(2 * time.Second)
		}
		var laterAddresses []string
		for range 2 {
			address := cluster.AddCoordinator().Address
			require.NoError(t, f.addCoordinator(address))
			laterAddresses = append(laterAddresses, address)
		}
		f.store = f.connectClient("client", 0)
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket))
		keys := f.putKeys("photo/", 3, 1000)
		time.Sleep(2 * time.Second)
		if scenario.isPartitioned {
			first.Kill()
			cluster.Fabric.Isolate(first.Name)
		} else {
			killNodes(slices.Concat(cluster.Coordinators, cluster.Volumes))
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
				f.requireForkStopsLeading(first)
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
			startNodes(cluster.Coordinators[1:])
		}
		time.Sleep(20 * time.Second)
		require.Zero(t, f.countUnreadableKeys(keys))
		f.putKeys("later/", scenario.laterPutCount, 1000)
		time.Sleep(20 * time.Second)
		require.Empty(t, f.describeProblems(), "the coordinator has not rejoined")
	})
}

// requireForkStopsLeading connects the isolated fork to the volumes, but to no coordinator.
func (f *fixture) requireForkStopsLeading(fork *clustertest.Node) {
	for _, node := range f.cluster.Coordinators[1:] {
		f.cluster.Fabric.Block(node.Name, fork.Name)
		f.cluster.Fabric.Block(fork.Name, node.Name)
	}
	// A registration loop without latency would keep the fake clock from advancing.
	f.cluster.Fabric.SetDelay(fork.Name, rpctest.AnyHost, 10*time.Millisecond)
	f.cluster.Fabric.Reconnect(fork.Name)
	time.Sleep(10 * time.Second)
	require.False(f.t, f.getRaftReport(fork).IsLeader)
	f.putKeys("partitioned/", 3, 1000)
}

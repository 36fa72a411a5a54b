package repair

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const volumesPerMachine = 3

// newMachines returns a configuration in which each volumesPerMachine consecutive volumes form a failure domain.
func newMachines(machineCount int) clustertest.Config {
	configure := func(config *volume.Config) {
		number, _ := strconv.Atoi(strings.TrimPrefix(config.Name, "volume-"))
		config.FailureDomain = fmt.Sprintf("machine-%d", (number-1)/volumesPerMachine+1)
	}
	return clustertest.Config{VolumeCount: machineCount * volumesPerMachine, ConfigureVolume: configure}
}

func runClusterAtEveryVersion(t *testing.T, config clustertest.Config, test func(*testing.T, *harness.Fixture)) {
	t.Parallel()
	for _, version := range harness.ServingVersions {
		config := config
		config.InitialVersion = &version
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { harness.RunWithCluster(t, config, test) })
	}
}

// countKeysByDomainCount returns, at index N, the number of keys whose replicas span N failure domains.
func countKeysByDomainCount(f *harness.Fixture, keys []string) (keyCounts [protocol.ReplicaCount + 1]int) {
	domainByVolume := map[protocol.VolumeID]string{}
	for _, volume := range f.GetReport().Volumes {
		domainByVolume[volume.ID] = volume.FailureDomain
	}
	for _, key := range keys {
		domains := map[string]bool{}
		for _, replica := range f.ListReplicas(key) {
			domains[domainByVolume[replica.VolumeId]] = true
		}
		keyCounts[len(domains)]++
	}
	return keyCounts
}

func requireSeparated(f *harness.Fixture, keys []string) {
	f.T.Helper()
	require.Equal(f.T, [4]int{3: len(keys)}, countKeysByDomainCount(f, keys), "keys in 0 to 3 domains")
	require.Empty(f.T, f.GetReport().Problems)
}

func TestReplicasSpanThreeDomainsAfterOutageOfOneMachine(t *testing.T) {
	harness.RunWithCluster(t, newMachines(3), func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("before/", 100, 1000)
		harness.KillNodes(f.Cluster.Volumes[:volumesPerMachine])
		keys = append(keys, f.PutKeys("during/", 20, 1000)...)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, [4]int{2: len(keys)}, countKeysByDomainCount(f, keys))
		require.EqualValues(t, len(keys), f.GetReport().Repair.SharedDomainCount)

		f.StartVolumes(f.Cluster.Volumes[:volumesPerMachine])
		time.Sleep(10 * time.Second)
		requireSeparated(f, keys)
		require.EqualValues(t, 100+len(keys), f.GetReport().Repair.CopiedCount, "each copy must have a purpose")
	})
}

func TestLossOfOneMachineAfterOutageOfTwoLosesNoKey(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(3), func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 100, 1000)
		harness.KillNodes(f.Cluster.Volumes[volumesPerMachine:])
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(
			t,
			[4]int{2: len(keys)},
			countKeysByDomainCount(f, keys),
			"each key gets a second readable replica",
		)
		require.ErrorContains(t, f.TryPut("new"), "in 1 of 3 failure domains")

		f.StartVolumes(f.Cluster.Volumes[volumesPerMachine:])
		time.Sleep(protocol.DefaultDeletionGrace + time.Minute)
		requireSeparated(f, keys)
		harness.KillNodes(f.Cluster.Volumes[:volumesPerMachine])
		require.Zero(t, f.CountUnreadableKeys(keys), "unreadable keys of %d after the loss of machine-1", len(keys))
	})
}

// Two volumes are no mass outage, so only R21 keeps repair from gathering the replicas.
func TestRepairOfTwoSmallDomainsKeepsAReplicaInOne(t *testing.T) {
	config := clustertest.Config{VolumeCount: 5, ConfigureVolume: func(config *volume.Config) {
		if config.Name != "volume-1" && config.Name != "volume-2" {
			config.FailureDomain = "large"
		}
	}}
	runClusterAtEveryVersion(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 50, 1000)
		harness.KillNodes(f.Cluster.Volumes[:2])
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, [4]int{2: len(keys)}, countKeysByDomainCount(f, keys))
	})
}

func TestClientThatReachesOneDomainStoresNothingThere(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(3), func(t *testing.T, f *harness.Fixture) {
		for _, node := range f.Cluster.Volumes[volumesPerMachine:] {
			f.Cluster.Fabric.Block("client", node.Name)
		}
		for index := range 10 {
			require.Error(t, f.TryPut(fmt.Sprint("photo/", index)))
		}
		require.Zero(t, f.GetReport().Usage.ReplicaCount)
	})
}

func TestPutsOfClientThatReachesTwoDomainsAreSeparated(t *testing.T) {
	harness.RunWithCluster(t, newMachines(3), func(t *testing.T, f *harness.Fixture) {
		for _, node := range f.Cluster.Volumes[:volumesPerMachine] {
			f.Cluster.Fabric.Block("client", node.Name)
		}
		keys := f.PutKeys("photo/", 100, 1000)
		time.Sleep(10 * time.Second)
		requireSeparated(f, keys)
	})
}

func TestSlowMachineDoesNotCostFailureDomain(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(3), func(t *testing.T, f *harness.Fixture) {
		for _, node := range f.Cluster.Volumes[:volumesPerMachine] {
			f.Cluster.Fabric.SetDelay("client", node.Name, 150*time.Millisecond)
		}
		requireSeparated(f, f.PutKeys("photo/", 100, 1000))
		require.Zero(t, f.GetReport().Repair.CopiedCount)
	})
}

func TestChangeOfDomainIsRecountedAndSeparated(t *testing.T) {
	config, isMoved := newMachines(3), false
	configure := config.ConfigureVolume
	config.ConfigureVolume = func(config *volume.Config) {
		if configure(config); isMoved {
			config.FailureDomain = "MACHINE-2"
		}
	}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 100, 1000)
		movedCount := f.GetVolumeReport(f.Cluster.Volumes[0]).ReplicaCount
		require.NoError(t, f.Cluster.Volumes[0].Stop())
		isMoved = true
		f.StartVolumes(f.Cluster.Volumes[:1])
		time.Sleep(10 * time.Second)
		requireSeparated(f, keys)
		require.Equal(t, movedCount, f.GetReport().Repair.CopiedCount)
	})
}

func TestRaiseSeparatesTheChunksOfVersion0(t *testing.T) {
	config := newMachines(3)
	config.InitialVersion = new(protocol.ClusterVersion0)
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		harness.KillNodes(f.Cluster.Volumes[:volumesPerMachine])
		keys := f.PutKeys("photo/", 50, 1000)
		f.StartVolumes(f.Cluster.Volumes[:volumesPerMachine])
		time.Sleep(10 * time.Second)
		require.Equal(t, [4]int{2: len(keys)}, countKeysByDomainCount(f, keys))
		require.Equal(t, len(keys), checkDomains(f).SharedDomainCount)

		require.NoError(t, f.Admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
		time.Sleep(10 * time.Second)
		requireSeparated(f, keys)
		require.Zero(t, checkDomains(f).ProblemCount)
	})
}

func checkDomains(f *harness.Fixture) *fsck.Result {
	result, err := fsck.CheckCluster(f.T.Context(), f.Admin, fsck.Options{OnProgress: func(string) {}})
	require.NoError(f.T, err)
	return result
}

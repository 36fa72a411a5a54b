package regressions

import (
	"bytes"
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

// runClusterAtEveryVersion runs test for the rules that the leader enforces before the raise too.
func runClusterAtEveryVersion(t *testing.T, config clustertest.Config, test func(*testing.T, *fixture)) {
	t.Parallel()
	for version := range protocol.SupportedClusterVersion + 1 {
		config := config
		config.InitialVersion = &version
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { runWithCluster(t, config, test) })
	}
}

// countKeysByDomainCount returns, at index N, the number of keys whose replicas span N failure domains.
func (f *fixture) countKeysByDomainCount(keys []string) (keyCounts [protocol.ReplicaCount + 1]int) {
	domainByVolume := map[protocol.VolumeID]string{}
	for _, volume := range f.getReport().Volumes {
		domainByVolume[volume.ID] = volume.FailureDomain
	}
	for _, key := range keys {
		domains := map[string]bool{}
		for _, replica := range f.listReplicas(key) {
			domains[domainByVolume[replica.VolumeId]] = true
		}
		keyCounts[len(domains)]++
	}
	return keyCounts
}

func (f *fixture) requireSeparated(keys []string) {
	f.t.Helper()
	require.Equal(f.t, [4]int{3: len(keys)}, f.countKeysByDomainCount(keys), "keys in 0 to 3 domains")
	require.Empty(f.t, f.getReport().Problems)
}

func killNodes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func (f *fixture) startVolumes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		node.Start()
	}
	require.NoError(f.t, f.cluster.WaitUntilWritable(len(f.cluster.Volumes)))
}

func (f *fixture) tryPut(key string) error {
	_, err := f.store.Put(f.t.Context(), bucket, key, bytes.NewReader([]byte("content")), nil)
	return err
}

func TestReplicasSpanThreeDomainsAfterOutageOfOneMachine(t *testing.T) {
	runWithCluster(t, newMachines(3), func(t *testing.T, f *fixture) {
		keys := f.putKeys("before/", 100, 1000)
		killNodes(f.cluster.Volumes[:volumesPerMachine])
		keys = append(keys, f.putKeys("during/", 20, 1000)...)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, [4]int{2: len(keys)}, f.countKeysByDomainCount(keys))
		require.EqualValues(t, len(keys), f.getReport().Repair.SharedDomainCount)

		f.startVolumes(f.cluster.Volumes[:volumesPerMachine])
		time.Sleep(10 * time.Second)
		f.requireSeparated(keys)
		require.EqualValues(t, 100+len(keys), f.getReport().Repair.CopiedCount, "each copy must have a purpose")
	})
}

func TestLossOfOneMachineAfterOutageOfTwoLosesNoKey(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(3), func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 100, 1000)
		killNodes(f.cluster.Volumes[volumesPerMachine:])
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(
			t,
			[4]int{2: len(keys)},
			f.countKeysByDomainCount(keys),
			"each key gets a second readable replica",
		)
		require.ErrorContains(t, f.tryPut("new"), "in 1 of 3 failure domains")

		f.startVolumes(f.cluster.Volumes[volumesPerMachine:])
		time.Sleep(protocol.DefaultDeletionGrace + time.Minute)
		if f.getReport().ClusterVersion >= protocol.ClusterVersion1 {
			f.requireSeparated(keys)
		}
		killNodes(f.cluster.Volumes[:volumesPerMachine])
		require.Zero(t, f.countUnreadableKeys(keys), "unreadable keys of %d after the loss of machine-1", len(keys))
	})
}

// Two volumes are no mass outage, so only R21 keeps repair from gathering the replicas.
func TestRepairOfTwoSmallDomainsKeepsAReplicaInOne(t *testing.T) {
	config := clustertest.Config{VolumeCount: 5, ConfigureVolume: func(config *volume.Config) {
		if config.Name != "volume-1" && config.Name != "volume-2" {
			config.FailureDomain = "large"
		}
	}}
	runClusterAtEveryVersion(t, config, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 50, 1000)
		killNodes(f.cluster.Volumes[:2])
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, [4]int{2: len(keys)}, f.countKeysByDomainCount(keys))
	})
}

func TestClientThatReachesOneDomainStoresNothingThere(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(3), func(t *testing.T, f *fixture) {
		for _, node := range f.cluster.Volumes[volumesPerMachine:] {
			f.cluster.Fabric.Block("client", node.Name)
		}
		for index := range 10 {
			require.Error(t, f.tryPut(fmt.Sprint("photo/", index)))
		}
		require.Zero(t, f.getReport().Usage.ReplicaCount)
	})
}

func TestPutsOfClientThatReachesTwoDomainsAreSeparated(t *testing.T) {
	runWithCluster(t, newMachines(3), func(t *testing.T, f *fixture) {
		for _, node := range f.cluster.Volumes[:volumesPerMachine] {
			f.cluster.Fabric.Block("client", node.Name)
		}
		keys := f.putKeys("photo/", 100, 1000)
		time.Sleep(10 * time.Second)
		f.requireSeparated(keys)
	})
}

func TestSlowMachineDoesNotCostFailureDomain(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(3), func(t *testing.T, f *fixture) {
		for _, node := range f.cluster.Volumes[:volumesPerMachine] {
			f.cluster.Fabric.SetDelay("client", node.Name, 150*time.Millisecond)
		}
		f.requireSeparated(f.putKeys("photo/", 100, 1000))
		require.Zero(t, f.getReport().Repair.CopiedCount)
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
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 100, 1000)
		movedCount := f.getVolumeReport(f.cluster.Volumes[0]).ReplicaCount
		require.NoError(t, f.cluster.Volumes[0].Stop())
		isMoved = true
		f.startVolumes(f.cluster.Volumes[:1])
		time.Sleep(10 * time.Second)
		f.requireSeparated(keys)
		require.Equal(t, movedCount, f.getReport().Repair.CopiedCount)
	})
}

func TestRaiseSeparatesTheChunksOfVersion0(t *testing.T) {
	config := newMachines(3)
	config.InitialVersion = new(protocol.ClusterVersion0)
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		killNodes(f.cluster.Volumes[:volumesPerMachine])
		keys := f.putKeys("photo/", 50, 1000)
		f.startVolumes(f.cluster.Volumes[:volumesPerMachine])
		time.Sleep(10 * time.Second)
		require.Equal(t, [4]int{2: len(keys)}, f.countKeysByDomainCount(keys))
		require.Equal(t, len(keys), f.checkDomains().SharedDomainCount)

		require.NoError(t, f.admin.RaiseClusterVersion(t.Context(), protocol.ClusterVersion1))
		time.Sleep(10 * time.Second)
		f.requireSeparated(keys)
		require.Zero(t, f.checkDomains().ProblemCount)
	})
}

func (f *fixture) checkDomains() *fsck.Result {
	result, err := fsck.CheckCluster(f.t.Context(), f.admin, fsck.Options{OnProgress: func(string) {}})
	require.NoError(f.t, err)
	return result
}

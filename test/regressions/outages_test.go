package regressions

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// countKeysByReplicasOutside returns, at index N, the number of keys that have N replicas on other volumes than nodes.
func (f *fixture) countKeysByReplicasOutside(keys []string, nodes []*clustertest.Node) (counts [4]uint64) {
	ids := f.listVolumeIDs(nodes)
	for _, key := range keys {
		isInside := func(replica *protocol.Replica) bool { return slices.Contains(ids, replica.VolumeId) }
		counts[len(slices.DeleteFunc(f.listReplicas(key), isInside))]++
	}
	return counts
}

func (f *fixture) listVolumeIDs(nodes []*clustertest.Node) (ids []protocol.VolumeID) {
	for _, node := range nodes {
		ids = append(ids, f.getVolumeReport(node).ID)
	}
	return ids
}

// findOtherHolders returns the 2 other volumes of a key that has one replica on nodes.
func (f *fixture) findOtherHolders(keys []string, nodes []*clustertest.Node) (others []*clustertest.Node) {
	for _, key := range keys {
		replicas := f.listReplicas(key)
		others = slices.DeleteFunc(slices.Clone(f.cluster.Volumes), func(node *clustertest.Node) bool {
			id := f.getVolumeReport(node).ID
			return slices.Contains(nodes, node) ||
				!slices.ContainsFunc(replicas, func(replica *protocol.Replica) bool { return replica.VolumeId == id })
		})
		if len(others) == 2 {
			break
		}
	}
	require.Len(f.t, others, 2)
	return others
}

func newChunkCounts(counts [4]uint64) health.ChunkCounts {
	return health.ChunkCounts{
		TwoReadableCount: counts[2], OneReadableCount: counts[1], UnreadableCount: counts[0], IsComplete: true,
	}
}

func TestChunksAreCountedByReadableReplicas(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(3), func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 200, 1000)
		var failed []*clustertest.Node
		for _, index := range []int{0, 1, volumesPerMachine, 2 * volumesPerMachine} {
			failed = append(failed, f.cluster.Volumes[index])
			f.cluster.Volumes[index].Kill()
			time.Sleep(3 * time.Second)
			require.Equal(t, newChunkCounts(f.countKeysByReplicasOutside(keys, failed)), f.getReport().Repair.Chunks)
		}
		unreadableCount := f.countUnreadableKeys(keys)
		require.Positive(t, unreadableCount)
		require.Contains(t, f.getReport().Problems, fmt.Sprintf("%d chunks have no readable replica", unreadableCount))
	})
}

func TestLeaderThatIsCutFromMostVolumesGivesWayAndMovesNothing(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(6), func(t *testing.T, f *fixture) {
		f.putKeys("photo/", 50, 1000)
		leader, err := f.cluster.FindLeader(t.Context())
		require.NoError(t, err)
		for _, node := range f.cluster.Volumes[6:] {
			f.cluster.Fabric.Block(leader.Name, node.Name)
			f.cluster.Fabric.Block(node.Name, leader.Name)
		}
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		report := f.getReport()
		require.NotEqual(t, leader.Address, report.Leader)
		require.Equal(t, map[health.State]int{health.StateWritable: len(f.cluster.Volumes)}, report.CountVolumes())
		require.Zero(t, report.Repair.CopiedCount)
	})
}

func TestLeaderGivesWayOnlyToVoterThatReachesIt(t *testing.T) {
	for index, name := range []string{"first follower", "second follower"} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
				time.Sleep(3 * time.Second)
				leader, followers := f.splitCoordinators()
				for _, node := range append(slices.Clone(f.cluster.Volumes), followers[index]) {
					f.cluster.Fabric.BlockDials(node.Name, leader.Name)
				}
				f.cluster.Fabric.ResetConnections(leader.Name)
				time.Sleep(20 * time.Second)
				f.putKeys("photo/", 1, 100)
			})
		})
	}
}

// Raft completes a transfer to a voter that has acknowledged the whole log even without a further reply.
func TestLeaderDoesNotSelectVoterThatCannotAcknowledgeItsLog(t *testing.T) {
	for index, name := range []string{"first follower", "second follower"} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
				time.Sleep(3 * time.Second)
				leader, followers := f.splitCoordinators()
				f.cluster.Fabric.BlockDials(followers[index].Name, leader.Name)
				f.cluster.Fabric.ResetConnections(followers[index].Name)
				f.putKeys("unacknowledged/", 1, 100)
				for _, node := range f.cluster.Volumes {
					f.cluster.Fabric.BlockDials(node.Name, leader.Name)
					f.cluster.Fabric.ResetConnections(node.Name)
				}
				time.Sleep(5 * time.Second)
				successor, _ := f.splitCoordinators()
				require.Equal(t, followers[1-index].Name, successor.Name)
				f.putKeys("photo/", 1, 100)
			})
		})
	}
}

// Each coordinator misses another volume, so no transfer helps.
func TestVolumeThatOnlyTheLeaderMissesIsNotLost(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		f.putKeys("photo/", 50, 1000)
		term := f.getReport().Term
		for index, node := range f.cluster.Coordinators {
			f.cluster.Fabric.Block(f.cluster.Volumes[index].Name, node.Name)
		}
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		report := f.getReport()
		require.Equal(
			t,
			map[health.State]int{health.StateWritable: 5, health.StateDown: 1},
			report.CountVolumes(),
		)
		require.Zero(t, report.Repair.CopiedCount)
		require.Equal(t, term, report.Term)
	})
}

func TestVolumeThatIsDownMostOfTheTimeIsRepaired(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		const uptime, downtime = 2 * time.Second, protocol.DefaultVolumeLostTimeout - time.Minute
		f.putKeys("photo/", 100, 1000)
		node := f.cluster.Volumes[0]
		for range 10 {
			node.Kill()
			time.Sleep(downtime)
			node.Start()
			time.Sleep(uptime)
		}
		node.Kill()
		time.Sleep(downtime)
		require.Zero(t, f.getVolumeReport(node).ReplicaCount, "replicas on a volume that ran for 20 s in 44 minutes")
	})
}

func TestMassOutageCopiesOnlySingleReplicasUntilItsVolumesAreDrained(t *testing.T) {
	runWithCluster(t, newMachines(5), func(t *testing.T, f *fixture) {
		keys, failed := f.putKeys("photo/", 100, 1000), f.cluster.Volumes[:2*volumesPerMachine]
		before := f.countKeysByReplicasOutside(keys, failed)
		killNodes(failed)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		report := f.getReport()
		require.Positive(t, before[1])
		require.Equal(t, before[1], report.Repair.CopiedCount)
		require.Equal(t, before[1]+before[2], report.Repair.DeferredCount)
		require.Contains(t, strings.Join(report.Problems, "\n"), "over a third of the volumes are down")

		for _, id := range f.listVolumeIDs(failed) {
			require.NoError(t, f.admin.SetDraining(t.Context(), id, true))
		}
		time.Sleep(time.Minute)
		f.requireSeparated(keys)
	})
}

func TestDrainOfDestroyedDomainsResumesPutsAndRepair(t *testing.T) {
	runWithCluster(t, newMachines(3), func(t *testing.T, f *fixture) {
		keys, failed := f.putKeys("photo/", 20, 1000), f.cluster.Volumes[volumesPerMachine:]
		killNodes(failed)
		time.Sleep(time.Second)
		require.Error(t, f.tryPut("new"))
		for _, id := range f.listVolumeIDs(failed) {
			require.NoError(t, f.admin.SetDraining(t.Context(), id, true))
		}
		require.NoError(t, f.tryPut("new"))
		time.Sleep(20 * time.Second)
		require.Equal(t, [4]uint64{3: 20}, f.countKeysByReplicasOutside(keys, failed))
	})
}

func TestMaintenanceDefersRepairAcrossElectionsUntilItEnds(t *testing.T) {
	runWithCluster(t, newMachines(4), func(t *testing.T, f *fixture) {
		keys, machine := f.putKeys("photo/", 100, 1000), f.cluster.Volumes[:volumesPerMachine]
		preview, err := f.admin.PreviewMaintenance(t.Context(), f.listVolumeIDs(machine))
		require.NoError(t, err)
		require.Equal(t, newChunkCounts(f.countKeysByReplicasOutside(keys, machine)), preview.Chunks)
		require.True(t, preview.AcceptsPuts)
		require.NoError(t, f.admin.SetMaintenance(t.Context(), f.listVolumeIDs(machine), 10*time.Minute))

		others := f.findOtherHolders(keys, machine)
		preview, err = f.admin.PreviewMaintenance(t.Context(), f.listVolumeIDs(others))
		require.NoError(t, err)
		require.Equal(
			t,
			newChunkCounts(f.countKeysByReplicasOutside(keys, slices.Concat(machine, others))),
			preview.Chunks,
		)
		require.Positive(t, preview.Chunks.UnreadableCount)

		killNodes(machine)
		time.Sleep(8 * time.Minute)
		require.Zero(t, f.getReport().Repair.CopiedCount)
		leader, err := f.cluster.FindLeader(t.Context())
		require.NoError(t, err)
		leader.Kill()
		time.Sleep(time.Minute)
		leader.Start()
		require.Zero(t, f.getReport().Repair.CopiedCount)
		require.Equal(t, health.StateMaintenance, f.getVolumeReport(machine[0]).State)
		time.Sleep(90 * time.Second)
		require.Equal(t, [4]uint64{3: 100}, f.countKeysByReplicasOutside(keys, machine))
	})
}

func TestFailureDuringMaintenanceGetsSecondReplicas(t *testing.T) {
	runWithCluster(t, newMachines(5), func(t *testing.T, f *fixture) {
		keys, stopped := f.putKeys("photo/", 200, 1000), f.cluster.Volumes[volumesPerMachine-1:volumesPerMachine+1]
		require.NoError(t, f.admin.SetMaintenance(t.Context(), f.listVolumeIDs(stopped), time.Hour))
		before := f.countKeysByReplicasOutside(keys, stopped)
		require.Positive(t, before[1])
		killNodes(stopped)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, [4]uint64{2: before[1] + before[2], 3: before[3]}, f.countKeysByReplicasOutside(keys, stopped))
	})
}

func TestConcurrentDrainsLeaveThreeWritableVolumes(t *testing.T) {
	runClusterAtEveryVersion(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		for _, from := range f.cluster.Coordinators {
			for _, to := range f.cluster.Coordinators {
				f.cluster.Fabric.SetDelay(from.Name, to.Name, time.Millisecond)
			}
		}
		var commands sync.WaitGroup
		for _, id := range f.listVolumeIDs(f.cluster.Volumes[:2]) {
			commands.Go(func() { t.Logf("drain volume %d: %v", id, f.admin.SetDraining(t.Context(), id, true)) })
		}
		commands.Wait()
		time.Sleep(time.Minute)
		require.NoError(t, f.tryPut("new"))
	})
}

func TestDrainBesideDeadVolumeLeavesThreeWritableVolumes(t *testing.T) {
	runClusterAtEveryVersion(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		f.putKeys("photo/", 20, 1000)
		f.cluster.Volumes[0].Kill()
		time.Sleep(time.Minute)
		err := f.admin.SetDraining(t.Context(), f.getVolumeReport(f.cluster.Volumes[1]).ID, true)
		assert.ErrorContains(t, err, "2 volumes are active and live")
		time.Sleep(10 * time.Minute)
		require.NoError(t, f.tryPut("new"))
	})
}

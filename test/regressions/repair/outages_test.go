package repair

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// countKeysByReplicasOutside returns, at index N, the number of keys that have N replicas on other volumes than nodes.
func countKeysByReplicasOutside(f *harness.Fixture, keys []string, nodes []*clustertest.Node) (counts [4]uint64) {
	ids := f.ListVolumeIDs(nodes)
	for _, key := range keys {
		isInside := func(replica *protocol.Replica) bool { return slices.Contains(ids, replica.VolumeId) }
		counts[len(slices.DeleteFunc(f.ListReplicas(key), isInside))]++
	}
	return counts
}

// findOtherHolders returns the 2 other volumes of a key that has one replica on nodes.
func findOtherHolders(f *harness.Fixture, keys []string, nodes []*clustertest.Node) (others []*clustertest.Node) {
	for _, key := range keys {
		replicas := f.ListReplicas(key)
		others = slices.DeleteFunc(slices.Clone(f.Cluster.Volumes), func(node *clustertest.Node) bool {
			id := f.GetVolumeReport(node).ID
			return slices.Contains(nodes, node) ||
				!slices.ContainsFunc(replicas, func(replica *protocol.Replica) bool { return replica.VolumeId == id })
		})
		if len(others) == 2 {
			break
		}
	}
	require.Len(f.T, others, 2)
	return others
}

func newChunkCounts(counts [4]uint64) health.ChunkCounts {
	return health.ChunkCounts{
		TwoReadableCount: counts[2], OneReadableCount: counts[1], UnreadableCount: counts[0], IsComplete: true,
	}
}

func TestChunksAreCountedByReadableReplicas(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(3), func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 200, 1000)
		var failed []*clustertest.Node
		for _, index := range []int{0, 1, volumesPerMachine, 2 * volumesPerMachine} {
			failed = append(failed, f.Cluster.Volumes[index])
			f.Cluster.Volumes[index].Kill()
			time.Sleep(3 * time.Second)
			require.Equal(t, newChunkCounts(countKeysByReplicasOutside(f, keys, failed)), f.GetReport().Repair.Chunks)
		}
		unreadableCount := f.CountUnreadableKeys(keys)
		require.Positive(t, unreadableCount)
		require.Contains(t, f.GetReport().Problems, fmt.Sprintf("%d chunks have no readable replica", unreadableCount))
	})
}

func TestLeaderThatIsCutFromMostVolumesGivesWayAndMovesNothing(t *testing.T) {
	runClusterAtEveryVersion(t, newMachines(6), func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 50, 1000)
		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		for _, node := range f.Cluster.Volumes[6:] {
			f.Cluster.Fabric.Block(leader.Name, node.Name)
			f.Cluster.Fabric.Block(node.Name, leader.Name)
		}
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		report := f.GetReport()
		require.NotEqual(t, leader.Address, report.Leader)
		require.Equal(t, map[health.State]int{health.StateWritable: len(f.Cluster.Volumes)}, report.CountVolumes())
		require.Zero(t, report.Repair.CopiedCount)
	})
}

func TestLeaderGivesWayOnlyToVoterThatReachesIt(t *testing.T) {
	for index, name := range []string{"first follower", "second follower"} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				time.Sleep(3 * time.Second)
				leader, followers := f.SplitCoordinators()
				for _, node := range append(slices.Clone(f.Cluster.Volumes), followers[index]) {
					f.Cluster.Fabric.BlockDials(node.Name, leader.Name)
				}
				f.Cluster.Fabric.ResetConnections(leader.Name)
				time.Sleep(20 * time.Second)
				f.PutKeys("photo/", 1, 100)
			})
		})
	}
}

// Raft completes a transfer to a voter that has acknowledged the whole log even without a further reply.
func TestLeaderDoesNotSelectVoterThatCannotAcknowledgeItsLog(t *testing.T) {
	for index, name := range []string{"first follower", "second follower"} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				time.Sleep(3 * time.Second)
				leader, followers := f.SplitCoordinators()
				f.Cluster.Fabric.BlockDials(followers[index].Name, leader.Name)
				f.Cluster.Fabric.ResetConnections(followers[index].Name)
				f.PutKeys("unacknowledged/", 1, 100)
				for _, node := range f.Cluster.Volumes {
					f.Cluster.Fabric.BlockDials(node.Name, leader.Name)
					f.Cluster.Fabric.ResetConnections(node.Name)
				}
				time.Sleep(5 * time.Second)
				successor, _ := f.SplitCoordinators()
				require.Equal(t, followers[1-index].Name, successor.Name)
				f.PutKeys("photo/", 1, 100)
			})
		})
	}
}

// Each coordinator misses another volume, so no transfer helps.
func TestVolumeThatOnlyTheLeaderMissesIsNotLost(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 50, 1000)
		term := f.GetReport().Term
		for index, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.Block(f.Cluster.Volumes[index].Name, node.Name)
		}
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		report := f.GetReport()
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
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		const uptime, downtime = 2 * time.Second, protocol.DefaultVolumeLostTimeout - time.Minute
		f.PutKeys("photo/", 100, 1000)
		node := f.Cluster.Volumes[0]
		for range 10 {
			node.Kill()
			time.Sleep(downtime)
			node.Start()
			time.Sleep(uptime)
		}
		node.Kill()
		time.Sleep(downtime)
		require.Zero(t, f.GetVolumeReport(node).ReplicaCount, "replicas on a volume that ran for 20 s in 44 minutes")
	})
}

func TestMassOutageCopiesOnlySingleReplicasUntilItsVolumesAreDrained(t *testing.T) {
	harness.RunWithCluster(t, newMachines(5), func(t *testing.T, f *harness.Fixture) {
		keys, failed := f.PutKeys("photo/", 100, 1000), f.Cluster.Volumes[:2*volumesPerMachine]
		before := countKeysByReplicasOutside(f, keys, failed)
		harness.KillNodes(failed)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		report := f.GetReport()
		require.Positive(t, before[1])
		require.Equal(t, before[1], report.Repair.CopiedCount)
		require.Equal(t, before[1]+before[2], report.Repair.DeferredCount)
		require.Contains(t, strings.Join(report.Problems, "\n"), "over a third of the volumes are down")

		for _, id := range f.ListVolumeIDs(failed) {
			require.NoError(t, f.Admin.SetDraining(t.Context(), id, true))
		}
		time.Sleep(time.Minute)
		requireSeparated(f, keys)
	})
}

func TestDrainOfDestroyedDomainsResumesPutsAndRepair(t *testing.T) {
	harness.RunWithCluster(t, newMachines(3), func(t *testing.T, f *harness.Fixture) {
		keys, failed := f.PutKeys("photo/", 20, 1000), f.Cluster.Volumes[volumesPerMachine:]
		harness.KillNodes(failed)
		time.Sleep(time.Second)
		require.Error(t, f.TryPut("new"))
		for _, id := range f.ListVolumeIDs(failed) {
			require.NoError(t, f.Admin.SetDraining(t.Context(), id, true))
		}
		require.NoError(t, f.TryPut("new"))
		time.Sleep(20 * time.Second)
		require.Equal(t, [4]uint64{3: 20}, countKeysByReplicasOutside(f, keys, failed))
	})
}

func TestMaintenanceDefersRepairAcrossElectionsUntilItEnds(t *testing.T) {
	harness.RunWithCluster(t, newMachines(4), func(t *testing.T, f *harness.Fixture) {
		keys, machine := f.PutKeys("photo/", 100, 1000), f.Cluster.Volumes[:volumesPerMachine]
		preview, err := f.Admin.PreviewMaintenance(t.Context(), f.ListVolumeIDs(machine))
		require.NoError(t, err)
		require.Equal(t, newChunkCounts(countKeysByReplicasOutside(f, keys, machine)), preview.Chunks)
		require.True(t, preview.AcceptsPuts)
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), f.ListVolumeIDs(machine), 10*time.Minute))

		others := findOtherHolders(f, keys, machine)
		preview, err = f.Admin.PreviewMaintenance(t.Context(), f.ListVolumeIDs(others))
		require.NoError(t, err)
		require.Equal(
			t,
			newChunkCounts(countKeysByReplicasOutside(f, keys, slices.Concat(machine, others))),
			preview.Chunks,
		)
		require.Positive(t, preview.Chunks.UnreadableCount)

		harness.KillNodes(machine)
		time.Sleep(8 * time.Minute)
		require.Zero(t, f.GetReport().Repair.CopiedCount)
		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		leader.Kill()
		time.Sleep(time.Minute)
		leader.Start()
		require.Zero(t, f.GetReport().Repair.CopiedCount)
		require.Equal(t, health.StateMaintenance, f.GetVolumeReport(machine[0]).State)
		time.Sleep(90 * time.Second)
		require.Equal(t, [4]uint64{3: 100}, countKeysByReplicasOutside(f, keys, machine))
	})
}

func TestFailureDuringMaintenanceGetsSecondReplicas(t *testing.T) {
	harness.RunWithCluster(t, newMachines(5), func(t *testing.T, f *harness.Fixture) {
		keys, stopped := f.PutKeys("photo/", 200, 1000), f.Cluster.Volumes[volumesPerMachine-1:volumesPerMachine+1]
		require.NoError(t, f.Admin.SetMaintenance(t.Context(), f.ListVolumeIDs(stopped), time.Hour))
		before := countKeysByReplicasOutside(f, keys, stopped)
		require.Positive(t, before[1])
		harness.KillNodes(stopped)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, [4]uint64{2: before[1] + before[2], 3: before[3]}, countKeysByReplicasOutside(f, keys, stopped))
	})
}

func TestConcurrentDrainsLeaveThreeWritableVolumes(t *testing.T) {
	runClusterAtEveryVersion(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		for _, from := range f.Cluster.Coordinators {
			for _, to := range f.Cluster.Coordinators {
				f.Cluster.Fabric.SetDelay(from.Name, to.Name, time.Millisecond)
			}
		}
		var commands sync.WaitGroup
		for _, id := range f.ListVolumeIDs(f.Cluster.Volumes[:2]) {
			commands.Go(func() { t.Logf("drain volume %d: %v", id, f.Admin.SetDraining(t.Context(), id, true)) })
		}
		commands.Wait()
		time.Sleep(time.Minute)
		require.NoError(t, f.TryPut("new"))
	})
}

func TestDrainBesideDeadVolumeLeavesThreeWritableVolumes(t *testing.T) {
	runClusterAtEveryVersion(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 20, 1000)
		f.Cluster.Volumes[0].Kill()
		time.Sleep(time.Minute)
		err := f.Admin.SetDraining(t.Context(), f.GetVolumeReport(f.Cluster.Volumes[1]).ID, true)
		assert.ErrorContains(t, err, "2 volumes are active and live")
		time.Sleep(10 * time.Minute)
		require.NoError(t, f.TryPut("new"))
	})
}

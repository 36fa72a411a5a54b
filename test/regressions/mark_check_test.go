package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func startNodes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

func TestRevertedCoordinatorsServeNothingBeforeTheMarksArrive(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		r := f.prepareRollback()
		key := f.putKeys("new/", 1, rollbackKeyBytes)[0]
		time.Sleep(2 * protocol.HeartbeatInterval)
		for _, survivor := range r.survivors {
			for _, coordinator := range f.cluster.Coordinators {
				f.cluster.Fabric.SetDelay(survivor.Name, coordinator.Name, 700*time.Millisecond)
			}
		}
		r.revertNodes()
		for range 3 {
			_, err := f.readKey(key)
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
	})
}

func TestRulesWaitForVolumesThatAreLateAfterRollback(t *testing.T) {
	requireRulesWaitForLateVolumes(t, survivorCount)
}

func TestRulesWaitForOnlySurvivorAfterItIsDeclaredLost(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Some rollbacks of all coordinators go unnoticed", Failure: "the removed rule has run",
	})
	requireRulesWaitForLateVolumes(t, 1)
}

// requireRulesWaitForLateVolumes reverts all nodes but lateCount volumes to before the removal of a rule.
func requireRulesWaitForLateVolumes(t *testing.T, lateCount int) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 3, rollbackKeyBytes)
		f.setRules(client.LifecycleRule{ExpireAfter: 2 * time.Minute})
		earlierDisks := map[*clustertest.Node]*disktest.FS{}
		for _, node := range f.cluster.Volumes {
			earlierDisks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		r := f.prepareRollback()
		for _, node := range r.survivors[lateCount:] {
			r.disks[node] = earlierDisks[node]
		}
		r.survivors = r.survivors[:lateCount]
		f.setRules()
		time.Sleep(time.Minute)
		for _, node := range r.survivors {
			node.Kill()
		}
		r.revertNodes()
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, len(keys), f.countObjects(), "the removed rule has run")

		startNodes(r.survivors)
		time.Sleep(5 * time.Second)
		r.dismissAheadVolumes()
		f.requireObjectCount(len(keys))
	})
}

func TestVolumeWithoutMarkWaitsForVolumesThatAreLateAfterRollback(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		r := f.prepareRollback()
		f.putKeys("new/", 50, rollbackKeyBytes)
		expectedBytes, unmarked := r.countSurvivingBytes(), r.survivors[0]
		for _, node := range r.survivors {
			node.FS = node.FS.(*disktest.FS).Crash(nil)
			node.Kill()
		}
		r.killAndRemoveMark(unmarked)
		r.revertNodes()
		unmarked.Start()
		time.Sleep(time.Minute)

		startNodes(r.survivors[1:])
		time.Sleep(5 * time.Second)
		require.Equal(t, expectedBytes, r.countSurvivingBytes())
	})
}

func TestRulesWaitForDeadVolumeOnlyAfterAllCoordinatorsHaveStopped(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		f.setRules(client.LifecycleRule{ExpireAfter: 2 * time.Second})
		time.Sleep(5 * time.Second)
		dead := f.cluster.Volumes[0]
		dead.Kill()
		for _, node := range f.cluster.Coordinators {
			node.Kill()
			node.Start()
			time.Sleep(5 * time.Second)
		}
		f.putKeys("first/", 1, rollbackKeyBytes)
		f.requireObjectCount(0)

		f.cutCoordinatorPower()
		startNodes(f.cluster.Coordinators)
		time.Sleep(5 * time.Second)
		f.putKeys("second/", 1, rollbackKeyBytes)
		f.requireObjectCount(1)
		require.Equal(t, []string{dead.Name}, f.getReport().UncheckedVolumes)

		time.Sleep(protocol.DefaultVolumeLostTimeout)
		f.requireObjectCount(0)
	})
}

func TestVolumeWithoutMarkDoesNotWaitForDrainedVolume(t *testing.T) {
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.DeletionGrace = shortDeletionGrace
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 20, rollbackKeyBytes)
		unmarked, stopped := f.cluster.Volumes[0], f.cluster.Volumes[1]
		time.Sleep(5 * time.Second)
		stopped.Kill()
		killNodes(f.cluster.Coordinators)
		(&rollback{fixture: f}).killAndRemoveMark(unmarked)
		startNodes(f.cluster.Coordinators)
		unmarked.Start()
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{stopped.Name}, f.getReport().UncheckedVolumes)

		require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(stopped).ID, true))
		f.deleteAndCountKeptBytes(keys)
		require.Zero(t, f.getVolumeReport(unmarked).LiveBytes)
	})
}

func TestRevertedCoordinatorsDoNotInheritMarkCheckOfOneThatKeptRunning(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 3, rollbackKeyBytes)
		f.setRules(client.LifecycleRule{ExpireAfter: 2 * time.Minute})
		r := f.prepareRollback()
		f.setRules()
		time.Sleep(time.Minute)
		_, followers := f.splitCoordinators()
		running := followers[0]
		delete(r.disks, running)
		f.cluster.Fabric.Isolate(running.Name)
		killNodes(r.survivors)
		r.revertNodes()
		time.Sleep(10 * time.Second)
		f.cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		running.Kill()
		time.Sleep(5 * time.Second)
		require.Equal(t, len(keys), f.countObjects(), "the removed rule has run")
	})
}

package rollback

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRevertedCoordinatorsServeNothingBeforeTheMarksArrive(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		r := f.PrepareRollback()
		key := f.PutKeys("new/", 1, harness.RollbackKeyBytes)[0]
		time.Sleep(2 * protocol.HeartbeatInterval)
		for _, survivor := range r.Survivors {
			for _, coordinator := range f.Cluster.Coordinators {
				f.Cluster.Fabric.SetDelay(survivor.Name, coordinator.Name, 700*time.Millisecond)
			}
		}
		revertNodes(r)
		for range 3 {
			_, err := f.ReadKey(key)
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
	})
}

func TestRulesWaitForVolumesThatAreLateAfterRollback(t *testing.T) {
	requireRulesWaitForLateVolumes(t, harness.SurvivorCount)
}

func TestRulesWaitForOnlySurvivorAfterItIsDeclaredLost(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Some rollbacks of all coordinators go unnoticed", Failure: "the removed rule has run",
	})
	requireRulesWaitForLateVolumes(t, 1)
}

// requireRulesWaitForLateVolumes reverts all nodes but lateCount volumes to before the removal of a rule.
func requireRulesWaitForLateVolumes(t *testing.T, lateCount int) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 3, harness.RollbackKeyBytes)
		f.SetRules(client.LifecycleRule{ExpireAfter: 2 * time.Minute})
		earlierDisks := map[*clustertest.Node]*disktest.FS{}
		for _, node := range f.Cluster.Volumes {
			earlierDisks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		r := f.PrepareRollback()
		for _, node := range r.Survivors[lateCount:] {
			r.Disks[node] = earlierDisks[node]
		}
		r.Survivors = r.Survivors[:lateCount]
		f.SetRules()
		time.Sleep(time.Minute)
		for _, node := range r.Survivors {
			node.Kill()
		}
		revertNodes(r)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		require.Equal(t, len(keys), f.CountObjects(), "the removed rule has run")

		harness.StartNodes(r.Survivors)
		time.Sleep(5 * time.Second)
		dismissAheadVolumes(r)
		f.RequireObjectCount(len(keys))
	})
}

func TestVolumeWithoutMarkWaitsForVolumesThatAreLateAfterRollback(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		r := f.PrepareRollback()
		f.PutKeys("new/", 50, harness.RollbackKeyBytes)
		expectedBytes, unmarked := countSurvivingBytes(r), r.Survivors[0]
		for _, node := range r.Survivors {
			node.FS = node.FS.(*disktest.FS).Crash(nil)
			node.Kill()
		}
		killAndRemoveMark(r, unmarked)
		revertNodes(r)
		unmarked.Start()
		time.Sleep(time.Minute)

		harness.StartNodes(r.Survivors[1:])
		time.Sleep(5 * time.Second)
		require.Equal(t, expectedBytes, countSurvivingBytes(r))
	})
}

func TestRulesWaitForDeadVolumeOnlyAfterAllCoordinatorsHaveStopped(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.SetRules(client.LifecycleRule{ExpireAfter: 2 * time.Second})
		time.Sleep(5 * time.Second)
		dead := f.Cluster.Volumes[0]
		dead.Kill()
		for _, node := range f.Cluster.Coordinators {
			node.Kill()
			node.Start()
			time.Sleep(5 * time.Second)
		}
		f.PutKeys("first/", 1, harness.RollbackKeyBytes)
		f.RequireObjectCount(0)

		f.CutCoordinatorPower()
		harness.StartNodes(f.Cluster.Coordinators)
		time.Sleep(5 * time.Second)
		f.PutKeys("second/", 1, harness.RollbackKeyBytes)
		f.RequireObjectCount(1)
		require.Equal(t, []string{dead.Name}, f.GetReport().UncheckedVolumes)

		time.Sleep(protocol.DefaultVolumeLostTimeout)
		f.RequireObjectCount(0)
	})
}

func TestVolumeWithoutMarkDoesNotWaitForDrainedVolume(t *testing.T) {
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.DeletionGrace = harness.ShortDeletionGrace
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 20, harness.RollbackKeyBytes)
		unmarked, stopped := f.Cluster.Volumes[0], f.Cluster.Volumes[1]
		time.Sleep(5 * time.Second)
		stopped.Kill()
		harness.KillNodes(f.Cluster.Coordinators)
		killAndRemoveMark((&harness.Rollback{Fixture: f}), unmarked)
		harness.StartNodes(f.Cluster.Coordinators)
		unmarked.Start()
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{stopped.Name}, f.GetReport().UncheckedVolumes)

		require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(stopped).ID, true))
		f.DeleteAndCountKeptBytes(keys)
		require.Zero(t, f.GetVolumeReport(unmarked).LiveBytes)
	})
}

func TestRevertedCoordinatorsDoNotInheritMarkCheckOfOneThatKeptRunning(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 3, harness.RollbackKeyBytes)
		f.SetRules(client.LifecycleRule{ExpireAfter: 2 * time.Minute})
		r := f.PrepareRollback()
		f.SetRules()
		time.Sleep(time.Minute)
		_, followers := f.SplitCoordinators()
		running := followers[0]
		delete(r.Disks, running)
		f.Cluster.Fabric.Isolate(running.Name)
		harness.KillNodes(r.Survivors)
		revertNodes(r)
		time.Sleep(10 * time.Second)
		f.Cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		running.Kill()
		time.Sleep(5 * time.Second)
		require.Equal(t, len(keys), f.CountObjects(), "the removed rule has run")
	})
}

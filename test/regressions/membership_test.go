package regressions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
)

func TestCopyFromTheTimeOfOneVoterDoesNotLeadAlone(t *testing.T) {
	requireOldSoleVoterWaits(t, false)
}

func TestCopyThatListsTheLaterVotersAsNonVotingDoesNotLeadAlone(t *testing.T) {
	requireOldSoleVoterWaits(t, true)
}

func requireOldSoleVoterWaits(t *testing.T, wereNonVoting bool) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		first := f.cluster.Coordinators[0]
		for range 2 {
			if node := f.cluster.AddCoordinator(); wereNonVoting {
				require.NoError(t, f.admin.AddNonVotingCoordinator(t.Context(), node.Address, ignoreProgress))
			}
		}
		oldDisk := first.FS.(*disktest.FS).Crash(nil)
		for _, node := range f.cluster.Coordinators[1:] {
			if wereNonVoting {
				require.NoError(t, f.admin.RemoveCoordinator(t.Context(), node.Address))
			}
			require.NoError(t, f.addCoordinator(node.Address))
		}
		for _, node := range f.cluster.Volumes {
			node.Kill()
			node.FS = disktest.New()
			node.Start()
			time.Sleep(10 * time.Second)
		}
		keys := f.putKeys("photo/", 1, 1000)
		killNodes(slices.Concat(f.cluster.Coordinators, f.cluster.Volumes))

		first.FS = oldDisk
		first.Start()
		startNodes(f.cluster.Volumes)
		time.Sleep(20 * time.Second)
		_, err := f.connectClient("later-client", 0).Head(t.Context(), bucket, keys[0])
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Contains(t, f.describeProblems(), "knows the later voters")

		startNodes(f.cluster.Coordinators[1:])
		time.Sleep(20 * time.Second)
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func (f *fixture) restoreAtOtherAddress(path string) error {
	_, err := recovery.RestoreBackup(f.t.Context(), recovery.Config{
		FS: disktest.New(), DataDirectory: "/successor", Coordinators: []string{"127.0.0.1:8001"}, Address: "127.0.0.1:8001",
		Client: f.admin.RPC, ConfirmPlan: func(*recovery.Plan) error { return nil }, OnProgress: ignoreProgress,
	}, path)
	return err
}

// One of 3 witnesses suffices for the old coordinators to start.
func TestRestoreMustFenceAllOfThreeWitnesses(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		path, _ := (&restoreFixture{fixture: f}).createBackup()
		killNodes(slices.Concat(f.cluster.Coordinators, f.cluster.Volumes[:1]))
		require.ErrorContains(t, f.restoreAtOtherAddress(path), "cannot be fenced")
	})
}

// oneDomainConfig gives each added volume a domain of its own, so that it displaces a witness.
var oneDomainConfig = clustertest.Config{VolumeCount: 3, ConfigureVolume: func(config *volume.Config) {
	config.FailureDomain = max(config.Name, "volume-3")
}}

func TestRestoreFencesWitnessesThatNoReachedVolumeHasRecorded(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 7}, func(t *testing.T, f *fixture) {
		path, _ := (&restoreFixture{fixture: f}).createBackup()
		volumes := f.getReport().Volumes
		recorderAddress := volumes[slices.IndexFunc(volumes, func(volume health.VolumeReport) bool {
			return !volume.IsWitness
		})].Address
		isRecorder := func(node *clustertest.Node) bool { return node.Address == recorderAddress }
		recorder := f.cluster.Volumes[slices.IndexFunc(f.cluster.Volumes, isRecorder)]
		formerWitnesses := slices.DeleteFunc(slices.Clone(f.cluster.Volumes), isRecorder)
		killNodes(formerWitnesses)
		for range 6 {
			f.cluster.AddVolume()
		}
		time.Sleep(2 * time.Minute)
		killNodes(append(slices.Clone(f.cluster.Coordinators), recorder))
		startNodes(formerWitnesses)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, f.restoreAtOtherAddress(path), `["`+recorderAddress+`"] do not answer`)

		recorder.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.restoreAtOtherAddress(path))
		killNodes(formerWitnesses)
		startNodes(f.cluster.Coordinators)
		time.Sleep(20 * time.Second)
		require.Error(t, f.store.CreateBucket(t.Context(), "videos"), "the fenced cluster accepts writes")
	})
}

func TestRestoreNeedsMovedDiskWhoseFormerAddressIsReused(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *fixture) {
		path, _ := (&restoreFixture{fixture: f}).createBackup()
		f.cluster.Fabric.Isolate("volume-7")
		source, destination := f.cluster.Volumes[0], f.cluster.AddVolume()
		source.Kill()
		destination.Kill()
		f.cluster.Fabric.Reconnect(destination.Name)
		destination.FS, destination.DataDirectory, source.FS = source.FS, source.DataDirectory, disktest.New()
		for _, node := range []*clustertest.Node{destination, source} {
			time.Sleep(5 * time.Second)
			node.Start()
			time.Sleep(20 * time.Second)
		}
		killNodes(append(slices.Clone(f.cluster.Coordinators), destination))
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, f.restoreAtOtherAddress(path), `["`+destination.Address+`"] do not answer`)

		destination.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.restoreAtOtherAddress(path))
	})
}

func TestForcedRestoreFencesKnownWitnessesAndClaimsNoFence(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		killNodes(slices.Concat(f.cluster.Coordinators, f.cluster.Volumes[:1]))
		config := f.newRecoveryConfig(f.cluster.Coordinators[0])
		config.FS, config.IsForced = disktest.New(), true
		plan, err := recovery.RestoreBackup(t.Context(), config, path)
		require.NoError(t, err)
		require.False(t, plan.IsFenced)
		startNodes(f.cluster.Coordinators)
		time.Sleep(20 * time.Second)
		require.ErrorIs(t, f.store.CreateBucket(t.Context(), "videos"), client.ErrUnavailable)
	})
}

func TestRestoreFencesWitnessesThatWereAddedAfterTheBackup(t *testing.T) {
	runWithCluster(t, oneDomainConfig, func(t *testing.T, f *fixture) {
		path, _ := (&restoreFixture{fixture: f}).createBackup()
		for range 4 {
			f.cluster.AddVolume()
		}
		time.Sleep(10 * time.Second)
		addedVolumes := f.cluster.Volumes[3:]
		killNodes(slices.Concat(f.cluster.Coordinators, addedVolumes))
		require.ErrorContains(t, f.restoreAtOtherAddress(path), "cannot be fenced")
		startNodes(addedVolumes)
		time.Sleep(time.Second)
		require.NoError(t, f.restoreAtOtherAddress(path))

		startNodes(f.cluster.Coordinators)
		time.Sleep(20 * time.Second)
		require.ErrorIs(t, f.store.CreateBucket(t.Context(), "videos"), client.ErrUnavailable)
	})
}

func TestIdleClientFindsCoordinatorsThatHaveReplacedAllOthers(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 1, 1000)
		time.Sleep(5 * time.Second)
		for _, removed := range slices.Clone(f.cluster.Coordinators) {
			require.NoError(t, f.addCoordinator(f.cluster.AddCoordinator().Address))
			require.NoError(t, f.admin.RemoveCoordinator(t.Context(), removed.Address))
			removed.Kill()
			time.Sleep(5 * time.Second)
		}
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

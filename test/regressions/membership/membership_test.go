package membership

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestCopyFromTheTimeOfOneVoterDoesNotLeadAlone(t *testing.T) {
	requireOldSoleVoterWaits(t, false)
}

func TestCopyThatListsTheLaterVotersAsNonVotingDoesNotLeadAlone(t *testing.T) {
	requireOldSoleVoterWaits(t, true)
}

func requireOldSoleVoterWaits(t *testing.T, wereNonVoting bool) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		first := f.Cluster.Coordinators[0]
		for range 2 {
			if node := f.Cluster.AddCoordinator(); wereNonVoting {
				require.NoError(t, f.Admin.AddNonVotingCoordinator(t.Context(), node.Address, harness.IgnoreProgress))
			}
		}
		oldDisk := first.FS.(*disktest.FS).Crash(nil)
		for _, node := range f.Cluster.Coordinators[1:] {
			if wereNonVoting {
				require.NoError(t, f.Admin.RemoveCoordinator(t.Context(), node.Address))
			}
			require.NoError(t, f.AddCoordinator(node.Address))
		}
		for _, node := range f.Cluster.Volumes {
			node.Kill()
			node.FS = disktest.New()
			node.Start()
			time.Sleep(10 * time.Second)
		}
		keys := f.PutKeys("photo/", 1, 1000)
		harness.KillNodes(slices.Concat(f.Cluster.Coordinators, f.Cluster.Volumes))

		first.FS = oldDisk
		first.Start()
		harness.StartNodes(f.Cluster.Volumes)
		time.Sleep(20 * time.Second)
		_, err := f.ConnectClient("later-client", 0).Head(t.Context(), harness.Bucket, keys[0])
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Contains(t, f.DescribeProblems(), "knows the later voters")

		harness.StartNodes(f.Cluster.Coordinators[1:])
		time.Sleep(20 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

// One of 3 witnesses suffices for the old coordinators to start.
func TestRestoreMustFenceAllOfThreeWitnesses(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		path, _ := (&harness.RestoreFixture{Fixture: f}).CreateBackup()
		harness.KillNodes(slices.Concat(f.Cluster.Coordinators, f.Cluster.Volumes[:1]))
		require.ErrorContains(t, f.RestoreAtOtherAddress(path), "cannot be fenced")
	})
}

// oneDomainConfig gives each added volume a domain of its own, so that it displaces a witness.
var oneDomainConfig = clustertest.Config{VolumeCount: 3, ConfigureVolume: func(config *volume.Config) {
	config.FailureDomain = max(config.Name, "volume-3")
}}

func TestRestoreFencesWitnessesThatNoReachedVolumeHasRecorded(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 7}, func(t *testing.T, f *harness.Fixture) {
		path, _ := (&harness.RestoreFixture{Fixture: f}).CreateBackup()
		volumes := f.GetReport().Volumes
		recorderAddress := volumes[slices.IndexFunc(volumes, func(volume health.VolumeReport) bool {
			return !volume.IsWitness
		})].Address
		isRecorder := func(node *clustertest.Node) bool { return node.Address == recorderAddress }
		recorder := f.Cluster.Volumes[slices.IndexFunc(f.Cluster.Volumes, isRecorder)]
		formerWitnesses := slices.DeleteFunc(slices.Clone(f.Cluster.Volumes), isRecorder)
		harness.KillNodes(formerWitnesses)
		for range 6 {
			f.Cluster.AddVolume()
		}
		time.Sleep(2 * time.Minute)
		harness.KillNodes(append(slices.Clone(f.Cluster.Coordinators), recorder))
		harness.StartNodes(formerWitnesses)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, f.RestoreAtOtherAddress(path), `["`+recorderAddress+`"] do not answer`)

		recorder.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.RestoreAtOtherAddress(path))
		harness.KillNodes(formerWitnesses)
		harness.StartNodes(f.Cluster.Coordinators)
		time.Sleep(20 * time.Second)
		require.Error(t, f.Store.CreateBucket(t.Context(), "videos"), "the fenced cluster accepts writes")
	})
}

func TestRestoreNeedsMovedDiskWhoseFormerAddressIsReused(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.Fixture) {
		path, _ := (&harness.RestoreFixture{Fixture: f}).CreateBackup()
		f.Cluster.Fabric.Isolate("volume-7")
		source, destination := f.Cluster.Volumes[0], f.Cluster.AddVolume()
		source.Kill()
		destination.Kill()
		f.Cluster.Fabric.Reconnect(destination.Name)
		destination.FS, destination.DataDirectory, source.FS = source.FS, source.DataDirectory, disktest.New()
		for _, node := range []*clustertest.Node{destination, source} {
			time.Sleep(5 * time.Second)
			node.Start()
			time.Sleep(20 * time.Second)
		}
		harness.KillNodes(append(slices.Clone(f.Cluster.Coordinators), destination))
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, f.RestoreAtOtherAddress(path), `["`+destination.Address+`"] do not answer`)

		destination.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.RestoreAtOtherAddress(path))
	})
}

func TestForcedRestoreFencesKnownWitnessesAndClaimsNoFence(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		harness.KillNodes(slices.Concat(f.Cluster.Coordinators, f.Cluster.Volumes[:1]))
		config := f.NewRecoveryConfig(f.Cluster.Coordinators[0])
		config.FS, config.IsForced = disktest.New(), true
		plan, err := recovery.RestoreBackup(t.Context(), config, path)
		require.NoError(t, err)
		require.False(t, plan.IsFenced)
		harness.StartNodes(f.Cluster.Coordinators)
		time.Sleep(20 * time.Second)
		require.ErrorIs(t, f.Store.CreateBucket(t.Context(), "videos"), client.ErrUnavailable)
	})
}

func TestRestoreFencesWitnessesThatWereAddedAfterTheBackup(t *testing.T) {
	harness.RunWithCluster(t, oneDomainConfig, func(t *testing.T, f *harness.Fixture) {
		path, _ := (&harness.RestoreFixture{Fixture: f}).CreateBackup()
		for range 4 {
			f.Cluster.AddVolume()
		}
		time.Sleep(10 * time.Second)
		addedVolumes := f.Cluster.Volumes[3:]
		harness.KillNodes(slices.Concat(f.Cluster.Coordinators, addedVolumes))
		require.ErrorContains(t, f.RestoreAtOtherAddress(path), "cannot be fenced")
		harness.StartNodes(addedVolumes)
		time.Sleep(time.Second)
		require.NoError(t, f.RestoreAtOtherAddress(path))

		harness.StartNodes(f.Cluster.Coordinators)
		time.Sleep(20 * time.Second)
		require.ErrorIs(t, f.Store.CreateBucket(t.Context(), "videos"), client.ErrUnavailable)
	})
}

func TestIdleClientFindsCoordinatorsThatHaveReplacedAllOthers(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 1, 1000)
		time.Sleep(5 * time.Second)
		for _, removed := range slices.Clone(f.Cluster.Coordinators) {
			require.NoError(t, f.AddCoordinator(f.Cluster.AddCoordinator().Address))
			require.NoError(t, f.Admin.RemoveCoordinator(t.Context(), removed.Address))
			removed.Kill()
			time.Sleep(5 * time.Second)
		}
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

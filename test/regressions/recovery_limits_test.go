package regressions

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// recoverWithOriginalVolumes restores the backup, moves only original, and returns the error of the recovery.
func (f *restoreFixture) recoverWithOriginalVolumes(backupPath string, original []*clustertest.Node) error {
	killNodes(f.cluster.Coordinators)
	startNodes(original)
	f.restoreCoordinators(backupPath)
	f.moveVolumes(original...)
	_, summary := f.recoverWrites()
	return summary.GetError()
}

func TestNewVolumeJoinsOnlyOnceAnotherHasRecordedIt(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		backupPath, _ := f.createBackup()
		original := f.cluster.Volumes
		killNodes(original)
		f.addVolumes(3)
		require.Len(t, f.getReport().Volumes, 3)
		require.Contains(t, f.describeProblems(), "no other volume answers to record it")

		original[0].Start()
		require.NoError(t, f.cluster.WaitUntilWritable(4))
		original[0].Kill()
		f.putKeys("photo/", 1, 100)
		require.ErrorContains(t, f.recoverWithOriginalVolumes(backupPath, original), "3 volumes were not searched")
	})
}

func TestAllDisksCanBeReplacedAtOnce(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second)
		killNodes(f.cluster.Volumes)
		for _, node := range f.cluster.Volumes {
			node.FS = disktest.New()
		}
		startNodes(f.cluster.Volumes)
		time.Sleep(20 * time.Second)
		require.Zero(t, f.countUnreadableKeys(f.putKeys("photo/", 1, 100)))
	})
}

func TestRecoveryFailsWithoutVolumesThatOnlyAnAbsentDiskHasRecorded(t *testing.T) {
	const failure = "a write was omitted"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A recovery can miss volumes that no disk has recorded", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		backupPath, _ := f.createBackup()
		original := f.cluster.Volumes
		killNodes(original)
		oldDisk := original[0].FS
		original[0].FS = disktest.New()
		original[0].Start()
		f.addVolumes(2)
		f.putKeys("photo/", 1, 100)
		original[0].Kill()
		original[0].FS = oldDisk
		require.Error(t, f.recoverWithOriginalVolumes(backupPath, original), failure)
	})
}

func TestRecoveryWithoutVolumesAppliesNoDiscardedDelete(t *testing.T) {
	const failure = "the failed delete took effect"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A forced `recover` can apply a write that had failed", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 1, 100)
		leader, followers := f.splitCoordinators(f.getReport().Leader)
		killNodes(followers)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.Error(t, f.store.Delete(ctx, bucket, keys[0], nil))
		leader.Kill()
		startNodes(followers)
		time.Sleep(time.Minute)
		require.Zero(t, f.countUnreadableKeys(keys))

		oldDirectory := f.keepOnlySurvivor(leader)
		killNodes(f.cluster.Volumes)
		config := f.newRecoveryConfig(leader)
		config.SkipsFence = true
		plan, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
		require.NoError(t, err)
		f.startSuccessor(plan)
		f.moveVolumes(f.cluster.Volumes...)
		require.Zero(t, f.countUnreadableKeys(keys), failure)
	})
}

// restoreBesideIsolatedCoordinators leaves the old coordinators running, and connected to all but the witnesses.
func (f *restoreFixture) restoreBesideIsolatedCoordinators() {
	path, _ := f.createBackup()
	volumes := f.getReport().Volumes
	changeLinks := func(change func(from, to string), volumeName string) {
		for _, node := range f.cluster.Coordinators {
			change(node.Name, volumeName)
			change(volumeName, node.Name)
		}
	}
	for _, volume := range volumes {
		changeLinks(f.cluster.Fabric.Block, volume.Name)
	}
	changeLinks(f.cluster.Fabric.Block, "operator")
	time.Sleep(5 * time.Second)
	require.NoError(f.t, f.restoreAtOtherAddress(path))
	for _, volume := range volumes {
		if !volume.IsWitness {
			changeLinks(f.cluster.Fabric.Unblock, volume.Name)
		}
	}
}

func TestFencedLeaderWithoutWitnessesDoesNotUndoFence(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 10}, func(t *testing.T, f *restoreFixture) {
		f.restoreBesideIsolatedCoordinators()
		time.Sleep(time.Minute)
		for _, volume := range f.cluster.Volumes { // The leader must not enroll a returning minority either.
			for _, node := range f.cluster.Coordinators {
				f.cluster.Fabric.Unblock(node.Name, volume.Name)
				f.cluster.Fabric.Unblock(volume.Name, node.Name)
			}
			time.Sleep(15 * time.Second)
		}
		require.ErrorIs(t, f.store.CreateBucket(t.Context(), "videos"), client.ErrUnavailable)
	})
}

func TestFencedLeaderWithoutWitnessesChangesNoBucket(t *testing.T) {
	const failure = "the fenced cluster created a bucket"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "Fenced coordinators acknowledge writes until they reach the witnesses", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		f.restoreBesideIsolatedCoordinators()
		require.Error(t, f.store.CreateBucket(t.Context(), "videos"), failure)
	})
}

func TestFencedLeaderWithoutWitnessesAcknowledgesNoPut(t *testing.T) {
	const failure = "the fenced cluster acknowledged a put"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "Fenced coordinators acknowledge writes until they reach the witnesses", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 10}, func(t *testing.T, f *restoreFixture) {
		f.restoreBesideIsolatedCoordinators()
		time.Sleep(20 * time.Second)
		_, err := f.store.Put(t.Context(), bucket, "photo", strings.NewReader("content"), nil)
		require.Error(t, err, failure)
	})
}

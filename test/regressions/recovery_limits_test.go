package regressions

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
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
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "`recover` can apply a write that had failed", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 1, 100)
		leader := f.discardDelete(keys[0])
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

// The deposed leader stores the next term, so the election needs no witness. The survivor is an older copy of its disk.
func TestRecoveryAppliesNoDeleteThatWasDiscardedWhileAllVolumesWereDown(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 1, 100)
		time.Sleep(10 * time.Second)
		leader, followers := f.splitCoordinators(f.getReport().Leader)
		for _, node := range followers {
			f.cluster.Fabric.BlockDials(leader.Name, node.Name)
			f.cluster.Fabric.ResetConnections(node.Name)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		require.Error(t, f.store.Delete(ctx, bucket, keys[0], nil))
		oldDisk := leader.FS.(*disktest.FS).Crash(nil)
		for _, node := range f.cluster.Volumes {
			f.cluster.Fabric.Isolate(node.Name) // Each Kill takes time.
		}
		killNodes(f.cluster.Volumes)
		time.Sleep(5 * time.Second)
		f.cluster.Fabric.Heal()
		for _, node := range followers {
			f.cluster.Fabric.UnblockDials(leader.Name, node.Name)
		}
		time.Sleep(time.Minute)
		_, err := f.store.Head(t.Context(), bucket, keys[0])
		require.NoError(t, err)

		killNodes(f.cluster.Coordinators)
		startNodes(f.cluster.Volumes)
		leader.FS = oldDisk
		oldDirectory := f.keepOnlySurvivor(leader)
		_, err = recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(leader), oldDirectory)
		require.ErrorContains(t, err, "a later leader may have discarded 1 of its last entries")
	})
}

// A write is acknowledged without a mark if the volumes do not store one in time, so a recovery must not omit it.
func TestRecoveryKeepsAcknowledgedWriteWithoutMark(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		keys := f.putKeys("photo/", 2, 100)
		leader, oldDirectory := f.keepSurvivorWithUnmarkedDelete(keys[1])

		config := f.newRecoveryConfig(leader)
		_, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
		require.ErrorContains(t, err, "a later leader may have discarded")
		config.IsForced = true
		plan, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
		require.NoError(t, err)
		require.True(t, plan.IsFenced)
		f.startSuccessor(plan)
		f.moveVolumes(f.cluster.Volumes...)
		require.Zero(t, f.countUnreadableKeys(keys[:1]))
		f.requireAbsent(keys[1])
	})
}

func TestForcedRecoveryNeedsNoVolumeThatCannotBeFenced(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *restoreFixture) {
		leader, oldDirectory := f.keepSurvivorWithUnmarkedDelete(f.putKeys("photo/", 1, 100)[0])
		config := f.newRecoveryConfig(leader)
		config.IsForced = true
		config.ConfirmPlan = func(*recovery.Plan) error {
			f.cluster.Volumes[0].Kill() // Like one with a hung disk, it has answered the search.
			return nil
		}
		plan, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
		require.NoError(t, err)
		require.False(t, plan.IsFenced)
	})
}

// keepSurvivorWithUnmarkedDelete leaves only the leader's disk, whose log ends with an acknowledged delete of key.
func (f *restoreFixture) keepSurvivorWithUnmarkedDelete(key string) (_ *clustertest.Node, oldDirectory string) {
	time.Sleep(10 * time.Second)
	leader, followers := f.splitCoordinators(f.getReport().Leader)
	for _, node := range followers {
		f.cluster.Fabric.SetDelay(leader.Name, node.Name, 40*time.Millisecond)
	}
	oldDisk := make(chan *disktest.FS, 1)
	timer := time.AfterFunc(20*time.Millisecond, func() {
		oldDisk <- leader.FS.(*disktest.FS).Crash(nil) // A later entry would store the commit index.
		for _, node := range f.cluster.Volumes {
			f.cluster.Fabric.Isolate(node.Name)
		}
	})
	defer timer.Stop()
	require.NoError(f.t, f.store.Delete(f.t.Context(), bucket, key, nil))
	leader.Kill()
	leader.FS = <-oldDisk
	oldDirectory = f.keepOnlySurvivor(leader)
	killNodes(f.cluster.Volumes)
	f.cluster.Fabric.Heal()
	startNodes(f.cluster.Volumes)
	time.Sleep(5 * time.Second)
	return leader, oldDirectory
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
	for name, config := range map[string]clustertest.Config{"isolated": {VolumeCount: 3}, "connected": {VolumeCount: 10}} {
		t.Run(name, func(t *testing.T) {
			runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
				f.restoreBesideIsolatedCoordinators()
				for range 2 {
					require.ErrorIs(t, f.store.CreateBucket(t.Context(), "videos"), client.ErrUnavailable)
					require.ErrorIs(t, f.store.DeleteBucket(t.Context(), bucket), client.ErrUnavailable)
					time.Sleep(20 * time.Second)
				}
			})
		})
	}
}

func TestFencedLeaderWithoutWitnessesAcknowledgesNoPut(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 10}, func(t *testing.T, f *restoreFixture) {
		f.restoreBesideIsolatedCoordinators()
		time.Sleep(20 * time.Second)
		_, err := f.store.Put(t.Context(), bucket, "photo", strings.NewReader("content"), nil)
		require.Error(t, err)
	})
}

func TestFencedLeaderWithoutWitnessesChangesNoUpload(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 10}, func(t *testing.T, f *restoreFixture) {
		upload, err := f.store.CreateUpload(t.Context(), bucket, "video", nil)
		require.NoError(t, err)
		f.restoreBesideIsolatedCoordinators()
		_, err = f.store.PutPart(t.Context(), upload, 1, strings.NewReader(""), nil)
		assert.ErrorIs(t, err, client.ErrUnavailable, "PutPart")
		assert.ErrorIs(t, f.store.AbortUpload(t.Context(), upload), client.ErrUnavailable, "AbortUpload")
		_, err = f.store.CreateUpload(t.Context(), bucket, "other", nil)
		assert.ErrorIs(t, err, client.ErrUnavailable, "CreateUpload")
	})
}

func TestFencedLeaderWithoutWitnessesChangesNoSetting(t *testing.T) {
	t.Run("isolated", func(t *testing.T) { requireFencedLeaderChangesNoSetting(t, 3) })
	t.Run("connected", func(t *testing.T) { requireFencedLeaderChangesNoSetting(t, 10) })
}

func requireFencedLeaderChangesNoSetting(t *testing.T, volumeCount int) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: volumeCount}, func(t *testing.T, f *restoreFixture) {
		f.restoreBesideIsolatedCoordinators()
		for _, node := range f.cluster.Coordinators {
			f.cluster.Fabric.Unblock(node.Name, "operator")
			f.cluster.Fabric.Unblock("operator", node.Name)
		}
		const expected = "unreachable or fenced by a restore"
		ctx, id := t.Context(), f.getReport().Volumes[0].ID
		assert.ErrorContains(t, f.admin.SetRepairRate(ctx, 1<<20), expected, "SetRepairRate")
		assert.ErrorContains(t, f.admin.SetDraining(ctx, id, true), expected, "SetDraining")
		assert.ErrorContains(t, f.admin.RemoveVolume(ctx, id), expected, "RemoveVolume")
		assert.ErrorContains(t, f.admin.SetRootKey(ctx, chunkcipher.GenerateRootKey()), expected, "SetRootKey")
		_, err := routing.CallLeader(ctx, f.admin.Router, protocol.MethodRotateDataKey,
			&protocol.RotateDataKey{Generation: 2})
		assert.ErrorContains(t, err, expected, "RotateDataKey")
	})
}

func TestOperatorManagesCoordinatorsAndMaintenanceWithoutVolumes(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		time.Sleep(3 * time.Second)
		killNodes(f.cluster.Volumes)
		f.createBackup()
		_, err := routing.CallLeader(t.Context(), f.admin.Router, protocol.MethodSetMaintenance, &protocol.SetMaintenance{})
		require.NoError(t, err)
		require.NoError(t, f.admin.TransferLeadership(t.Context(), ""))

		f.cluster.Volumes[0].Start()
		require.NoError(t, f.admin.SetRepairRate(t.Context(), 1<<20))
	})
}

// startAfterFenceOfHalf restarts the coordinators while half of the witnesses belong to another cluster. change runs
// before the start, and gets the other half.
func (f *fixture) startAfterFenceOfHalf(change func(unfenced []*clustertest.Node)) {
	time.Sleep(10 * time.Second)
	witnesses := slices.DeleteFunc(slices.Clone(f.cluster.Volumes), func(node *clustertest.Node) bool {
		return !f.getVolumeReport(node).IsWitness
	})
	require.Len(f.t, witnesses, min(len(f.cluster.Volumes), 6))
	killNodes(f.cluster.Coordinators)
	time.Sleep(5 * time.Second)
	successor := witness.NewClient(f.admin.RPC, func() protocol.ClusterID { return 1 })
	for _, node := range witnesses[:len(witnesses)/2] {
		require.Len(f.t, successor.Enroll(f.t.Context(), []string{node.Address}), 1)
	}
	change(witnesses[len(witnesses)/2:])
	startNodes(f.cluster.Coordinators)
	time.Sleep(time.Minute)
}

func TestCoordinatorsStartAfterFailedFenceOfThreeOfSixWitnesses(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 1, 100)
		f.startAfterFenceOfHalf(func([]*clustertest.Node) {})
		require.Zero(t, f.countUnreadableKeys(keys))
		require.NoError(t, f.cluster.WaitUntilWritable(6))
		require.Zero(t, f.countUnreadableKeys(f.putKeys("later/", 10, 100)))
	})
}

// The empty disk may replace the fourth witness that a forced restore has fenced.
func TestEmptyDiskDoesNotProveThatFenceHasFailed(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *fixture) {
		f.startAfterFenceOfHalf(func(unfenced []*clustertest.Node) {
			unfenced[0].Kill()
			unfenced[0].FS = disktest.New()
			unfenced[0].Start()
		})
		_, err := f.store.List(t.Context(), bucket, nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

// The witnesses' registers equal those of TestCoordinatorsStartAfterFailedFenceOfHalfOfWitnesses.
func TestTwoOldDisksOfFourWitnessesDoNotUndoFence(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *restoreFixture) {
		time.Sleep(10 * time.Second)
		path, _ := f.createBackup()
		killNodes(f.cluster.Coordinators)
		time.Sleep(5 * time.Second)
		oldDisks := map[*clustertest.Node]*disktest.FS{}
		for _, node := range f.cluster.Volumes[:2] {
			oldDisks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		require.NoError(t, f.restoreAtOtherAddress(path))
		for node, oldDisk := range oldDisks {
			node.Kill()
			node.FS = oldDisk
			node.Start()
		}
		startNodes(f.cluster.Coordinators)
		time.Sleep(time.Minute)
		_, err := f.store.List(t.Context(), bucket, nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestCoordinatorsStartAfterFailedFenceOfHalfOfWitnesses(t *testing.T) {
	const failure = "the coordinators did not start"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A failed restore that fences 2 of 4 witnesses needs an operator", Failure: failure})
	runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 1, 100)
		f.startAfterFenceOfHalf(func([]*clustertest.Node) {})
		require.Zero(t, f.countUnreadableKeys(keys), failure)
	})
}

func TestFencedLeaderWithoutWitnessesAnswersNoRead(t *testing.T) {
	const failure = "the fenced cluster answered a read"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "Fenced coordinators answer reads until they reach the witnesses", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		f.restoreBesideIsolatedCoordinators()
		_, err := f.store.List(t.Context(), bucket, nil)
		require.Error(t, err, failure)
	})
}

func TestBucketChangeNeedsOnlyOneVolume(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 10}, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second)
		killNodes(f.cluster.Volumes[1:])
		require.NoError(t, f.store.CreateBucket(t.Context(), "videos"))
	})
}

// failRestore leaves the volumes that are no witnesses fenced, and cut off from the coordinators.
func (f *restoreFixture) failRestore() {
	time.Sleep(3 * time.Second)
	path, _ := f.createBackup()
	hostNames := []string{"operator"}
	for _, volume := range f.getReport().Volumes {
		if !volume.IsWitness {
			hostNames = append(hostNames, volume.Name)
		}
	}
	for _, name := range hostNames {
		for _, node := range f.cluster.Coordinators {
			f.cluster.Fabric.Block(name, node.Name)
			f.cluster.Fabric.Block(node.Name, name)
		}
	}
	time.Sleep(5 * time.Second)
	require.ErrorContains(f.t, f.restoreAtOtherAddress(path), "only 0 of 6 witnesses were fenced")
}

func (f *fixture) requireWitnessesReplaced(lostWitnesses []*clustertest.Node) {
	time.Sleep(time.Minute)
	for _, node := range lostWitnesses {
		require.False(f.t, f.getVolumeReport(node).IsWitness, "%s is still a witness", node.Name)
	}
	require.Zero(f.t, f.countUnreadableKeys(f.putKeys("photo/", 20, 100)))
}

func TestWitnessesAreReplacedAfterFailedRestore(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 10}, func(t *testing.T, f *restoreFixture) {
		f.failRestore()
		f.cluster.Fabric.Heal()
		time.Sleep(20 * time.Second)
		lostWitnesses := f.listWitnessMajority()
		killNodes(lostWitnesses)
		f.requireWitnessesReplaced(lostWitnesses)
	})
}

func TestResumeEndsFenceOfFailedRestore(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 10}, func(t *testing.T, f *restoreFixture) {
		time.Sleep(3 * time.Second)
		lostWitnesses := f.listWitnessMajority()
		f.failRestore()
		killNodes(lostWitnesses)
		f.cluster.Fabric.Heal()
		time.Sleep(20 * time.Second)
		require.Contains(t, fmt.Sprint(f.getReport().Warnings), "a restore has fenced")
		f.resumeService(false)
		f.requireWitnessesReplaced(lostWitnesses)
	})
}

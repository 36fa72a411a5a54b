package recovery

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// recoverWithOriginalVolumes restores the backup, moves only original, and returns the error of the recovery.
func recoverWithOriginalVolumes(f *harness.RestoreFixture, backupPath string, original []*clustertest.Node) error {
	harness.KillNodes(f.Cluster.Coordinators)
	harness.StartNodes(original)
	f.RestoreCoordinators(backupPath)
	f.MoveVolumes(original...)
	_, summary := f.RecoverWrites()
	return summary.GetError()
}

func TestNewVolumeJoinsOnlyOnceAnotherHasRecordedIt(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		backupPath, _ := f.CreateBackup()
		original := f.Cluster.Volumes
		harness.KillNodes(original)
		addVolumes(f, 3)
		require.Len(t, f.GetReport().Volumes, 3)
		require.Contains(t, f.DescribeProblems(), "no other volume answers to record it")

		original[0].Start()
		require.NoError(t, f.Cluster.WaitUntilWritable(4))
		original[0].Kill()
		f.PutKeys("photo/", 1, 100)
		require.ErrorContains(t, recoverWithOriginalVolumes(f, backupPath, original), "3 volumes were not searched")
	})
}

func TestAllDisksCanBeReplacedAtOnce(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(3 * time.Second)
		harness.KillNodes(f.Cluster.Volumes)
		for _, node := range f.Cluster.Volumes {
			node.FS = disktest.New()
		}
		harness.StartNodes(f.Cluster.Volumes)
		time.Sleep(20 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(f.PutKeys("photo/", 1, 100)))
	})
}

func TestRecoveryFailsWithoutVolumesThatOnlyAnAbsentDiskHasRecorded(t *testing.T) {
	const failure = "a write was omitted"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A recovery can miss volumes that no disk has recorded", Failure: failure})
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		backupPath, _ := f.CreateBackup()
		original := f.Cluster.Volumes
		harness.KillNodes(original)
		oldDisk := original[0].FS
		original[0].FS = disktest.New()
		original[0].Start()
		addVolumes(f, 2)
		f.PutKeys("photo/", 1, 100)
		original[0].Kill()
		original[0].FS = oldDisk
		require.Error(t, recoverWithOriginalVolumes(f, backupPath, original), failure)
	})
}

func TestRecoveryWithoutVolumesAppliesNoDiscardedDelete(t *testing.T) {
	const failure = "the failed delete took effect"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "`recover` can apply a write that had failed", Failure: failure})
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 1, 100)
		leader := discardDelete(f, keys[0])
		oldDirectory := keepOnlySurvivor(f, leader)
		harness.KillNodes(f.Cluster.Volumes)
		config := f.NewRecoveryConfig(leader)
		config.SkipsFence = true
		plan, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
		require.NoError(t, err)
		f.StartSuccessor(plan)
		f.MoveVolumes(f.Cluster.Volumes...)
		require.Zero(t, f.CountUnreadableKeys(keys), failure)
	})
}

// The deposed leader stores the next term, so the election needs no witness. The survivor is an older copy of its disk.
func TestRecoveryAppliesNoDeleteThatWasDiscardedWhileAllVolumesWereDown(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 1, 100)
		time.Sleep(10 * time.Second)
		leader, followers := splitCoordinators(f, f.GetReport().Leader)
		for _, node := range followers {
			f.Cluster.Fabric.BlockDials(leader.Name, node.Name)
			f.Cluster.Fabric.ResetConnections(node.Name)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		require.Error(t, f.Store.Delete(ctx, harness.Bucket, keys[0], nil))
		oldDisk := leader.FS.(*disktest.FS).Crash(nil)
		for _, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.Isolate(node.Name) // Each Kill takes time.
		}
		harness.KillNodes(f.Cluster.Volumes)
		time.Sleep(5 * time.Second)
		f.Cluster.Fabric.Heal()
		for _, node := range followers {
			f.Cluster.Fabric.UnblockDials(leader.Name, node.Name)
		}
		time.Sleep(15 * time.Second) // The coordinators still hold their volume lease.
		_, err := f.Store.Head(t.Context(), harness.Bucket, keys[0])
		require.NoError(t, err)
		time.Sleep(45 * time.Second)

		harness.KillNodes(f.Cluster.Coordinators)
		harness.StartNodes(f.Cluster.Volumes)
		leader.FS = oldDisk
		oldDirectory := keepOnlySurvivor(f, leader)
		_, err = recovery.RecoverCoordinator(t.Context(), f.NewRecoveryConfig(leader), oldDirectory)
		require.ErrorContains(t, err, "a later leader may have discarded 1 of its last entries")
	})
}

// A write is acknowledged without a mark if the volumes do not store one in time, so a recovery must not omit it.
func TestRecoveryKeepsAcknowledgedWriteWithoutMark(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		keys := f.PutKeys("photo/", 2, 100)
		leader, oldDirectory := keepSurvivorWithUnmarkedDelete(f, keys[1])

		config := f.NewRecoveryConfig(leader)
		_, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
		require.ErrorContains(t, err, "a later leader may have discarded")
		config.IsForced = true
		plan, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
		require.NoError(t, err)
		require.True(t, plan.IsFenced)
		f.StartSuccessor(plan)
		f.MoveVolumes(f.Cluster.Volumes...)
		require.Zero(t, f.CountUnreadableKeys(keys[:1]))
		requireAbsent(f, keys[1])
	})
}

func TestForcedRecoveryNeedsNoVolumeThatCannotBeFenced(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.RestoreFixture) {
		leader, oldDirectory := keepSurvivorWithUnmarkedDelete(f, f.PutKeys("photo/", 1, 100)[0])
		config := f.NewRecoveryConfig(leader)
		config.IsForced = true
		config.ConfirmPlan = func(*recovery.Plan) error {
			f.Cluster.Volumes[0].Kill() // Like one with a hung disk, it has answered the search.
			return nil
		}
		plan, err := recovery.RecoverCoordinator(t.Context(), config, oldDirectory)
		require.NoError(t, err)
		require.False(t, plan.IsFenced)
	})
}

// keepSurvivorWithUnmarkedDelete leaves only the leader's disk, whose log ends with an acknowledged delete of key.
func keepSurvivorWithUnmarkedDelete(f *harness.RestoreFixture, key string) (_ *clustertest.Node, oldDirectory string) {
	time.Sleep(10 * time.Second)
	leader, followers := splitCoordinators(f, f.GetReport().Leader)
	for _, node := range followers {
		f.Cluster.Fabric.SetDelay(leader.Name, node.Name, 40*time.Millisecond)
	}
	oldDisk := make(chan *disktest.FS, 1)
	timer := time.AfterFunc(20*time.Millisecond, func() {
		oldDisk <- leader.FS.(*disktest.FS).Crash(nil) // A later entry would store the commit index.
		for _, node := range f.Cluster.Volumes {
			f.Cluster.Fabric.Isolate(node.Name)
		}
	})
	defer timer.Stop()
	require.NoError(f.T, f.Store.Delete(f.T.Context(), harness.Bucket, key, nil))
	leader.Kill()
	leader.FS = <-oldDisk
	oldDirectory = keepOnlySurvivor(f, leader)
	harness.KillNodes(f.Cluster.Volumes)
	f.Cluster.Fabric.Heal()
	harness.StartNodes(f.Cluster.Volumes)
	time.Sleep(5 * time.Second)
	return leader, oldDirectory
}

// restoreBesideIsolatedCoordinators leaves the old coordinators running, and connected to all but the witnesses.
func restoreBesideIsolatedCoordinators(f *harness.RestoreFixture) {
	path, _ := f.CreateBackup()
	volumes := f.GetReport().Volumes
	changeLinks := func(change func(from, to string), volumeName string) {
		for _, node := range f.Cluster.Coordinators {
			change(node.Name, volumeName)
			change(volumeName, node.Name)
		}
	}
	for _, volume := range volumes {
		changeLinks(f.Cluster.Fabric.Block, volume.Name)
	}
	changeLinks(f.Cluster.Fabric.Block, "operator")
	time.Sleep(5 * time.Second)
	require.NoError(f.T, f.RestoreAtOtherAddress(path))
	for _, volume := range volumes {
		if !volume.IsWitness {
			changeLinks(f.Cluster.Fabric.Unblock, volume.Name)
		}
	}
}

func TestFencedLeaderWithoutWitnessesDoesNotUndoFence(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		restoreBesideIsolatedCoordinators(f)
		time.Sleep(time.Minute)
		for _, volume := range f.Cluster.Volumes { // The leader must not enroll a returning minority either.
			for _, node := range f.Cluster.Coordinators {
				f.Cluster.Fabric.Unblock(node.Name, volume.Name)
				f.Cluster.Fabric.Unblock(volume.Name, node.Name)
			}
			time.Sleep(15 * time.Second)
		}
		require.ErrorIs(t, f.Store.CreateBucket(t.Context(), "videos"), client.ErrUnavailable)
	})
}

func TestFencedLeaderWithoutWitnessesChangesNoBucket(t *testing.T) {
	for name, config := range map[string]clustertest.Config{"isolated": {VolumeCount: 3}, "connected": {VolumeCount: 10}} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
				restoreBesideIsolatedCoordinators(f)
				for range 2 {
					require.ErrorIs(t, f.Store.CreateBucket(t.Context(), "videos"), client.ErrUnavailable)
					require.ErrorIs(t, f.Store.DeleteBucket(t.Context(), harness.Bucket), client.ErrUnavailable)
					time.Sleep(20 * time.Second)
				}
			})
		})
	}
}

func TestFencedLeaderWithoutWitnessesAcknowledgesNoPut(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		restoreBesideIsolatedCoordinators(f)
		time.Sleep(20 * time.Second)
		_, err := f.Store.Put(t.Context(), harness.Bucket, "photo", strings.NewReader("content"), nil)
		require.Error(t, err)
	})
}

func TestFencedLeaderWithoutWitnessesChangesNoUpload(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		upload, err := f.Store.CreateUpload(t.Context(), harness.Bucket, "video", nil)
		require.NoError(t, err)
		restoreBesideIsolatedCoordinators(f)
		_, err = f.Store.PutPart(t.Context(), upload, 1, strings.NewReader(""), nil)
		assert.ErrorIs(t, err, client.ErrUnavailable, "PutPart")
		assert.ErrorIs(t, f.Store.AbortUpload(t.Context(), upload), client.ErrUnavailable, "AbortUpload")
		_, err = f.Store.CreateUpload(t.Context(), harness.Bucket, "other", nil)
		assert.ErrorIs(t, err, client.ErrUnavailable, "CreateUpload")
	})
}

func TestFencedLeaderWithoutWitnessesChangesNoSetting(t *testing.T) {
	t.Run("isolated", func(t *testing.T) { requireFencedLeaderChangesNoSetting(t, 3) })
	t.Run("connected", func(t *testing.T) { requireFencedLeaderChangesNoSetting(t, 10) })
}

func requireFencedLeaderChangesNoSetting(t *testing.T, volumeCount int) {
	config := clustertest.Config{VolumeCount: volumeCount}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		restoreBesideIsolatedCoordinators(f)
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.Unblock(node.Name, "operator")
			f.Cluster.Fabric.Unblock("operator", node.Name)
		}
		const expected = "unreachable or fenced by a restore"
		ctx, id := t.Context(), f.GetReport().Volumes[0].ID
		assert.ErrorContains(t, f.Admin.SetRepairRate(ctx, 1<<20), expected, "SetRepairRate")
		assert.ErrorContains(t, f.Admin.SetDraining(ctx, id, true), expected, "SetDraining")
		assert.ErrorContains(t, f.Admin.RemoveVolume(ctx, id), expected, "RemoveVolume")
		assert.ErrorContains(t, f.Admin.SetRootKey(ctx, chunkcipher.GenerateRootKey()), expected, "SetRootKey")
		_, err := routing.CallLeader(ctx, f.Admin.Router, protocol.MethodRotateDataKey,
			&protocol.RotateDataKey{Generation: 2})
		assert.ErrorContains(t, err, expected, "RotateDataKey")
	})
}

func TestOperatorManagesCoordinatorsAndMaintenanceWithoutVolumes(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		time.Sleep(3 * time.Second)
		harness.KillNodes(f.Cluster.Volumes)
		f.CreateBackup()
		_, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodSetMaintenance, &protocol.SetMaintenance{})
		require.NoError(t, err)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))

		f.Cluster.Volumes[0].Start()
		require.NoError(t, f.Admin.SetRepairRate(t.Context(), 1<<20))
	})
}

// startAfterFenceOfHalf restarts the coordinators while half of the witnesses belong to another cluster. change runs
// before the start, and gets the other half.
func startAfterFenceOfHalf(f *harness.Fixture, change func(unfenced []*clustertest.Node)) {
	time.Sleep(10 * time.Second)
	witnesses := slices.DeleteFunc(slices.Clone(f.Cluster.Volumes), func(node *clustertest.Node) bool {
		return !f.GetVolumeReport(node).IsWitness
	})
	require.Len(f.T, witnesses, min(len(f.Cluster.Volumes), 6))
	harness.KillNodes(f.Cluster.Coordinators)
	time.Sleep(5 * time.Second)
	successor := witness.NewClient(f.Admin.RPC, func() protocol.ClusterID { return 1 })
	for _, node := range witnesses[:len(witnesses)/2] {
		require.Len(f.T, successor.Enroll(f.T.Context(), []string{node.Address}), 1)
	}
	change(witnesses[len(witnesses)/2:])
	harness.StartNodes(f.Cluster.Coordinators)
	time.Sleep(time.Minute)
}

func TestCoordinatorsStartAfterFailedFenceOfThreeOfSixWitnesses(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 1, 100)
		startAfterFenceOfHalf(f, func([]*clustertest.Node) {})
		require.Zero(t, f.CountUnreadableKeys(keys))
		require.NoError(t, f.Cluster.WaitUntilWritable(6))
		require.Zero(t, f.CountUnreadableKeys(f.PutKeys("later/", 10, 100)))
	})
}

// The empty disk may replace the fourth witness that a forced restore has fenced.
func TestEmptyDiskDoesNotProveThatFenceHasFailed(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 6}, func(t *testing.T, f *harness.Fixture) {
		startAfterFenceOfHalf(f, func(unfenced []*clustertest.Node) {
			unfenced[0].Kill()
			unfenced[0].FS = disktest.New()
			unfenced[0].Start()
		})
		_, err := f.Store.List(t.Context(), harness.Bucket, nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

// The witnesses' registers equal those of TestCoordinatorsStartAfterFailedFenceOfHalfOfWitnesses.
func TestTwoOldDisksOfFourWitnessesDoNotUndoFence(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.RestoreFixture) {
		time.Sleep(10 * time.Second)
		path, _ := f.CreateBackup()
		harness.KillNodes(f.Cluster.Coordinators)
		time.Sleep(5 * time.Second)
		oldDisks := map[*clustertest.Node]*disktest.FS{}
		for _, node := range f.Cluster.Volumes[:2] {
			oldDisks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		require.NoError(t, f.RestoreAtOtherAddress(path))
		for node, oldDisk := range oldDisks {
			node.Kill()
			node.FS = oldDisk
			node.Start()
		}
		harness.StartNodes(f.Cluster.Coordinators)
		time.Sleep(time.Minute)
		_, err := f.Store.List(t.Context(), harness.Bucket, nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestCoordinatorsStartAfterFailedFenceOfHalfOfWitnesses(t *testing.T) {
	const failure = "the coordinators did not start"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A failed restore that fences 2 of 4 witnesses needs an operator", Failure: failure})
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 1, 100)
		startAfterFenceOfHalf(f, func([]*clustertest.Node) {})
		require.Zero(t, f.CountUnreadableKeys(keys), failure)
	})
}

func TestFencedLeaderWithoutWitnessesAnswersNoRead(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		restoreBesideIsolatedCoordinators(f)
		_, err := f.Store.List(t.Context(), harness.Bucket, nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestBucketChangeNeedsOnlyOneVolume(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 10}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(3 * time.Second)
		harness.KillNodes(f.Cluster.Volumes[1:])
		require.NoError(t, f.Store.CreateBucket(t.Context(), "videos"))
	})
}

// failRestore leaves the volumes that are no witnesses fenced, and cut off from the coordinators.
func failRestore(f *harness.RestoreFixture) {
	time.Sleep(3 * time.Second)
	path, _ := f.CreateBackup()
	hostNames := []string{"operator"}
	for _, volume := range f.GetReport().Volumes {
		if !volume.IsWitness {
			hostNames = append(hostNames, volume.Name)
		}
	}
	for _, name := range hostNames {
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.Block(name, node.Name)
			f.Cluster.Fabric.Block(node.Name, name)
		}
	}
	time.Sleep(5 * time.Second)
	require.ErrorContains(f.T, f.RestoreAtOtherAddress(path), "only 0 of 6 witnesses were fenced")
}

func requireWitnessesReplaced(f *harness.Fixture, lostWitnesses []*clustertest.Node) {
	time.Sleep(time.Minute)
	for _, node := range lostWitnesses {
		require.False(f.T, f.GetVolumeReport(node).IsWitness, "%s is still a witness", node.Name)
	}
	require.Zero(f.T, f.CountUnreadableKeys(f.PutKeys("photo/", 20, 100)))
}

func TestWitnessesAreReplacedAfterFailedRestore(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		failRestore(f)
		f.Cluster.Fabric.Heal()
		time.Sleep(20 * time.Second)
		lostWitnesses := f.ListWitnessMajority()
		harness.KillNodes(lostWitnesses)
		requireWitnessesReplaced(f.Fixture, lostWitnesses)
	})
}

func TestResumeEndsFenceOfFailedRestore(t *testing.T) {
	config := clustertest.Config{VolumeCount: 10}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		time.Sleep(3 * time.Second)
		lostWitnesses := f.ListWitnessMajority()
		failRestore(f)
		harness.KillNodes(lostWitnesses)
		f.Cluster.Fabric.Heal()
		time.Sleep(20 * time.Second)
		require.Contains(t, fmt.Sprint(f.GetReport().Warnings), "a restore has fenced")
		f.ResumeService(false)
		requireWitnessesReplaced(f.Fixture, lostWitnesses)
	})
}

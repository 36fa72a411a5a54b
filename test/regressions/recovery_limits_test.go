package regressions

import (
	"context"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestReinstatementKeepsOriginalIfVersioningBeganAfterBackup(t *testing.T) {
	const failure = "the original was replaced"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "`retained reinstate` can replace an original", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		original := f.putContent("photo", []byte("original"))
		backupPath, _ := f.createBackup()
		require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		f.putContent("photo", []byte("edit"))
		f.restoreCluster(backupPath)
		entries, _ := f.recoverWrites()
		f.reinstate(entries["photo"]...)
		null, err := f.store.HeadVersion(t.Context(), bucket, "photo", client.NullVersionID)
		require.NoError(t, err)
		require.Equal(t, original.ETag, null.ETag, failure)
	})
}

var missedWriteBug = knownbug.Bug{Title: "`retained recover` can miss writes", Failure: "a write was omitted"}

func TestDeletingEveryRetentionFileOfStoppedVolumesErasesNothing(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{Title: missedWriteBug.Title, Failure: "retains replicas from before a restore"})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		backupPath, _ := f.createBackup()
		keys := f.putKeys("photo/", 5, 100)
		f.restoreCluster(backupPath)
		for _, node := range f.cluster.Volumes {
			node.Kill()
			for _, name := range []string{"retention", "retention" + disk.MirrorSuffix, "has-retained"} {
				require.NoError(t, node.FS.RemoveAll(path.Join(node.DataDirectory, name)))
			}
		}
		f.moveVolumes(f.cluster.Volumes...)
		time.Sleep(time.Minute)
		entries, _ := f.recoverWrites()
		require.Len(t, entries, len(keys), missedWriteBug.Failure)
	})
}

func TestRecoveryFailsWithoutAddedVolumesThatNoOtherHasRecorded(t *testing.T) {
	knownbug.ExpectFailure(t, missedWriteBug)
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		backupPath, _ := f.createBackup()
		original := f.cluster.Volumes
		killNodes(original)
		f.addVolumes(3)
		f.putKeys("photo/", 1, 100)
		killNodes(f.cluster.Coordinators)
		startNodes(original)
		f.restoreCoordinators(backupPath)
		f.moveVolumes(original...)
		_, summary := f.recoverWrites()
		require.Error(t, summary.GetError(), missedWriteBug.Failure)
	})
}

func TestRecoveryAppliesNoDeleteThatLaterLeaderDiscarded(t *testing.T) {
	const failure = "the failed delete took effect"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "`recover` can apply a write that had failed", Failure: failure})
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
		f.putKeys("later/", 30, 100)

		oldDirectory := f.keepOnlySurvivor(leader)
		plan, err := recovery.RecoverCoordinator(t.Context(), f.newRecoveryConfig(leader), oldDirectory)
		require.NoError(t, err)
		f.startSuccessor(plan)
		f.moveVolumes(f.cluster.Volumes...)
		require.Zero(t, f.countUnreadableKeys(keys), failure)
	})
}

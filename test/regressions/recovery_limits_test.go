package regressions

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

var missedWriteBug = knownbug.Bug{Title: "`retained recover` can miss writes", Failure: "a write was omitted"}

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

package regressions

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestRecoveryFailsWithoutVolumeThatMissedDismissal(t *testing.T) {
	config := clustertest.Config{VolumeCount: rollbackVolumeCount}
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		r := f.prepareRollback()
		f.putKeys("new/", 40, rollbackKeyBytes)
		late := r.survivors[0]
		time.Sleep(5 * time.Second)
		late.Kill()
		r.execute(false)
		require.NoError(t, f.admin.DismissVolumes(t.Context(), f.getReport().ListAheadVolumes()))
		time.Sleep(time.Minute)
		late.Start()
		time.Sleep(time.Minute)
		entries, summary := f.recoverWrites()

		if ahead := f.getReport().ListAheadVolumes(); len(ahead) > 0 {
			require.ErrorContains(t, summary.GetError(), late.Name+" is ahead")
			require.NoError(t, f.admin.DismissVolumes(t.Context(), ahead))
		}
		f.waitUntilHealthy()
		allEntries, finalSummary := f.recoverWrites()
		require.NoError(t, finalSummary.GetError())
		require.Equal(t, len(entries) == len(allEntries), summary.GetError() == nil)
	})
}

func TestRecoveryFailsWithoutReplacedDisk(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.putKeys("photo/", 1, 100)
		f.restoreCoordinators(path)
		f.cluster.Volumes[0].Kill()
		f.cluster.Volumes[0].FS = disktest.New()
		f.moveVolumes(f.cluster.Volumes...)

		_, summary := f.recoverWrites()
		require.Equal(t, 1, summary.RecoveredCount)
		require.ErrorContains(t, summary.GetError(), "another disk has replaced")
	})
}

func TestVolumeThatMayRetainWritesIsNotRemoved(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.putKeys("photo/", 20, 100)
		f.restoreCoordinators(path)
		f.cluster.Volumes[0].Kill()
		f.moveVolumes(f.cluster.Volumes[1:]...)

		for _, node := range f.cluster.Volumes[:2] {
			id := f.getVolumeReport(node).ID
			require.NoError(t, f.admin.SetDraining(t.Context(), id, true))
			var text strings.Builder
			f.getReport().WriteText(&text)
			require.NotContains(t, text.String(), "volume remove")
			require.ErrorContains(t, f.admin.RemoveVolume(t.Context(), id), "retained release")
		}
	})
}

package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRecoveryFailsWithoutVolumeThatMissedDismissal(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		r := f.PrepareRollback()
		f.PutKeys("new/", 40, harness.RollbackKeyBytes)
		late := r.Survivors[0]
		time.Sleep(5 * time.Second)
		late.Kill()
		r.Execute(false)
		require.NoError(t, f.Admin.DismissVolumes(t.Context(), f.GetReport().ListAheadVolumes()))
		time.Sleep(time.Minute)
		late.Start()
		time.Sleep(time.Minute)
		entries, summary := f.RecoverWrites()

		if ahead := f.GetReport().ListAheadVolumes(); len(ahead) > 0 {
			require.ErrorContains(t, summary.GetError(), late.Name+" is ahead")
			require.NoError(t, f.Admin.DismissVolumes(t.Context(), ahead))
		}
		f.WaitUntilHealthy()
		allEntries, finalSummary := f.RecoverWrites()
		require.NoError(t, finalSummary.GetError())
		require.Equal(t, len(entries) == len(allEntries), summary.GetError() == nil)
	})
}

func TestRecoveryFailsWithoutReplacedDisk(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.PutKeys("photo/", 1, 100)
		f.RestoreCoordinators(path)
		f.Cluster.Volumes[0].Kill()
		f.Cluster.Volumes[0].FS = disktest.New()
		f.MoveVolumes(f.Cluster.Volumes...)

		_, summary := f.RecoverWrites()
		require.Equal(t, 1, summary.RecoveredCount)
		require.ErrorContains(t, summary.GetError(), "another disk has replaced")
	})
}

func TestVolumeThatMayRetainWritesIsNotRemoved(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.PutKeys("photo/", 20, 100)
		f.RestoreCoordinators(path)
		f.Cluster.Volumes[0].Kill()
		f.MoveVolumes(f.Cluster.Volumes[1:]...)

		for _, node := range f.Cluster.Volumes[:2] {
			id := f.GetVolumeReport(node).ID
			require.NoError(t, f.Admin.SetDraining(t.Context(), id, true))
			var text strings.Builder
			f.GetReport().WriteText(&text)
			require.NotContains(t, text.String(), "volume remove")
			require.ErrorContains(t, f.Admin.RemoveVolume(t.Context(), id), "retained release")
		}
	})
}

package rollback

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestBackupOfDiscardedHistoryIsNotTheLatest(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		directory := backup.Directory{Path: t.TempDir(), KeptCount: 1}
		createBackup := func() *backup.Summary {
			summary, err := backup.CreateInDirectory(t.Context(), f.Admin, 0, directory, harness.IgnoreProgress)
			require.NoError(t, err)
			return summary
		}
		r := f.PrepareRollback()
		for range 300 {
			require.NoError(t, f.Store.CreateBucket(t.Context(), "temporary"))
			require.NoError(t, f.Store.DeleteBucket(t.Context(), "temporary"))
		}
		f.PutKeys("new/", 20, harness.RollbackKeyBytes)
		discarded := createBackup()
		revertNodes(r)
		time.Sleep(20 * time.Second)
		dismissAheadVolumes(r)
		f.WaitUntilHealthy()

		latest := createBackup()
		require.Less(t, latest.AppliedIndex, discarded.AppliedIndex)
		paths, err := filepath.Glob(filepath.Join(directory.Path, "*"))
		require.NoError(t, err)
		renamedPath := filepath.Join(directory.Path, "before-rollback-"+filepath.Base(discarded.Path))
		require.Equal(t, []string{renamedPath, latest.Path}, paths)
		require.Equal(t, []string{renamedPath}, latest.RolledBackPaths)
	})
}

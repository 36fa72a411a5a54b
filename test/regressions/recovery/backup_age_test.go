package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestStatusShowsAgeOfBackupAndRetention(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		f.PutKeys("photo/", 1, 100)
		require.False(t, f.GetReport().HasBackup)
		path, _ := f.CreateBackup()
		time.Sleep(time.Minute)
		report := f.GetReport()
		require.True(t, report.HasBackup)
		require.EqualValues(t, 60, report.BackupAgeSeconds)

		f.RestoreCluster(path)
		require.Contains(t, strings.Join(f.GetReport().Warnings, "\n"), "retained recover")
	})
}

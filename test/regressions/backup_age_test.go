package regressions

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestStatusShowsAgeOfBackupAndRetention(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		f.putKeys("photo/", 1, 100)
		require.False(t, f.getReport().HasBackup)
		path, _ := f.createBackup()
		time.Sleep(time.Minute)
		report := f.getReport()
		require.True(t, report.HasBackup)
		require.EqualValues(t, 60, report.BackupAgeSeconds)

		f.restoreCluster(path)
		require.Contains(t, strings.Join(f.getReport().Warnings, "\n"), "retained recover")
	})
}

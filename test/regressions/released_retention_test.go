package regressions

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// The first release writes the file "retention", and leaves its copy unchanged.
func TestRetentionThatFirstReleaseEndedStaysEnded(t *testing.T) {
	const failure = "the volume retains again"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A retention that the first release has ended can return", Failure: failure})
	runWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *restoreFixture) {
		backupPath, _ := f.createBackup()
		f.restoreCluster(backupPath)
		node := f.cluster.Volumes[0]
		copyPath := filepath.Join(node.DataDirectory, "retention"+disk.MirrorSuffix)
		require.NoError(t, vfs.Copy(node.FS, copyPath, "/saved"))
		require.NoError(t, f.releaseRetained(f.previewRelease(), true))

		require.NoError(t, node.Stop())
		require.NoError(t, vfs.Copy(node.FS, "/saved", copyPath))
		node.Start()
		time.Sleep(10 * time.Second)
		require.Empty(t, f.previewRelease().VolumeIDs, failure)
	})
}

package recovery

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The first release writes the file "retention", and leaves its copy unchanged.
func TestRetentionThatFirstReleaseEndedStaysEnded(t *testing.T) {
	const failure = "the volume retains again"
	knownbug.ExpectFailure(t,
		knownbug.Bug{Title: "A retention that the first release has ended can return", Failure: failure})
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		backupPath, _ := f.CreateBackup()
		f.RestoreCluster(backupPath)
		node := f.Cluster.Volumes[0]
		copyPath := filepath.Join(node.DataDirectory, "retention"+disk.MirrorSuffix)
		require.NoError(t, vfs.Copy(node.FS, copyPath, "/saved"))
		require.NoError(t, releaseRetained(f, previewRelease(f), true))

		require.NoError(t, node.Stop())
		require.NoError(t, vfs.Copy(node.FS, "/saved", copyPath))
		node.Start()
		time.Sleep(10 * time.Second)
		require.Empty(t, previewRelease(f).VolumeIDs, failure)
	})
}

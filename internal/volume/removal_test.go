package volume

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

func TestRemovalErasesSegmentsBehindSymbolicLink(t *testing.T) {
	dataDirectory, linkTarget := t.TempDir(), t.TempDir()
	segmentPath, unrelatedPath := filepath.Join(linkTarget, "0000000001.segment"), filepath.Join(linkTarget, "notes")
	require.NoError(t, os.WriteFile(segmentPath, []byte("replica"), 0o600))
	require.NoError(t, os.WriteFile(unrelatedPath, nil, 0o600))
	require.NoError(t, os.Symlink(linkTarget, filepath.Join(dataDirectory, StoreDirectoryName)))

	config := Config{FS: disk.OS, DataDirectory: dataDirectory}
	require.ErrorContains(t, eraseIfRemoved(config, cluster.ErrRemovalConfirmed), "has erased its replicas")
	require.NoFileExists(t, segmentPath)
	require.FileExists(t, unrelatedPath)
}

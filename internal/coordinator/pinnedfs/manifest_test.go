package pinnedfs_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
)

func TestTruncatedManifestIsRestored(t *testing.T) {
	const name = "sub/MANIFEST-000001"
	f := newFixture(t, disk.OS, t.TempDir()+"/data")
	manifest := f.createFile(f.pinned, name, "first")
	require.NoError(t, os.Truncate(f.getPath(name), 2))
	f.appendText(manifest, " second") // It leaves a hole, and the expected size.
	require.Equal(t, "first second", f.readFile(f.inner, name))

	f.appendText(manifest, " third")
	require.NoError(t, manifest.Close())
	require.NoError(t, os.Truncate(f.getPath(name), 0))
	require.NoError(t, f.pinned.Restore())
	require.Equal(t, "first second third", f.readFile(f.inner, name))
	require.EqualValues(t, 2, f.pinned.GetRestoredCount())
}

package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyOlderBackupsOfTheSameCellAndClusterAreRemoved(t *testing.T) {
	const (
		oldestName = "cell-1-20270101T000000.000Z-00000000000000aa.zbak"
		newName    = "cell-1-20270103T000000.000Z-00000000000000aa.zbak"
	)
	keptNames := []string{
		"cell-1-20270102T000000.000Z-00000000000000aa.zbak", newName,
		"cell-1-20270104T000000.000Z-00000000000000aa.zbak",
		"cell-1-20260101T000000.000Z-00000000000000bb.zbak",
		"cell-10-20260101T000000.000Z-00000000000000aa.zbak",
		"cell-1-20260101T000000.000Z-00000000000000aa.zbak.copy",
		"before-the-upgrade.zbak",
	}
	path := t.TempDir()
	for _, name := range append(keptNames, oldestName) {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
	}
	removedPaths, err := Directory{Path: path}.removeSurplus(newName)
	require.NoError(t, err)
	require.Empty(t, removedPaths)

	removedPaths, err = Directory{Path: path, KeptCount: 2}.removeSurplus(newName)
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(path, oldestName)}, removedPaths)
	require.NoFileExists(t, removedPaths[0])
	for _, name := range keptNames {
		require.FileExists(t, filepath.Join(path, name))
	}
}

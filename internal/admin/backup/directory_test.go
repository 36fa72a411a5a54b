package backup

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestOnlyOlderBackupsOfTheSameCellAndClusterAreRemoved(t *testing.T) {
	const (
		oldestName = "cell-1-00000000000000aa-0000000000000001-20270101T000000.000Z.zbak"
		newName    = "cell-1-00000000000000aa-0000000000000003-20270103T000000.000Z.zbak"
	)
	keptNames := []string{
		"cell-1-00000000000000aa-0000000000000002-20270102T000000.000Z.zbak", newName,
		"cell-1-00000000000000aa-0000000000000004-20270104T000000.000Z.zbak",
		"cell-1-00000000000000bb-0000000000000001-20260101T000000.000Z.zbak",
		"cell-10-00000000000000aa-0000000000000001-20260101T000000.000Z.zbak",
		"cell-1-00000000000000aa-0000000000000001-20260101T000000.000Z.zbak.copy",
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

func TestOverlappingBackupsSortByLogIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartForTest(t, clustertest.Config{CoordinatorCount: 3, VolumeCount: 3})
		admin, ignoreProgress := cluster.NewOperator(), func(string) {}
		defer admin.Close()
		require.NoError(t, admin.WaitUntilHealthy(t.Context(), ignoreProgress))
		directory := Directory{Path: t.TempDir(), KeptCount: 1}

		// The run that starts first is cut off from the cluster until the second has ended.
		stalledAdmin := operator.NewClient(cluster.Fabric.NewHost("stalled"), cluster.CoordinatorAddresses)
		defer stalledAdmin.Close()
		cluster.Fabric.Isolate("stalled")
		var stalled *Summary
		var run errgroup.Group
		run.Go(func() (err error) {
			stalled, err = CreateInDirectory(t.Context(), stalledAdmin, 0, directory, ignoreProgress)
			return err
		})
		time.Sleep(100 * time.Millisecond)
		second, err := CreateInDirectory(t.Context(), admin, 0, directory, ignoreProgress)
		require.NoError(t, err)
		cluster.Fabric.Heal()
		require.NoError(t, run.Wait())

		require.Greater(t, stalled.AppliedIndex, second.AppliedIndex)
		require.Greater(t, stalled.Path, second.Path)
		require.Equal(t, []string{second.Path}, stalled.RemovedPaths)
		require.FileExists(t, stalled.Path)
	})
}

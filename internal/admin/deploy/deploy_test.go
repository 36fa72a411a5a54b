package deploy

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
)

func TestConfigurationIsPrivateAndNeverOverwritten(t *testing.T) {
	directory, coordinators := filepath.Join(t.TempDir(), "config"), []string{"a:1", "b:1", "c:1"}
	paths, err := WriteConfiguration(directory, coordinators)
	require.NoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode(), path)
	}
	manifestPath := filepath.Join(directory, manifest.FileName)
	cluster, err := manifest.Read(manifestPath)
	require.NoError(t, err)
	require.Equal(t, coordinators, cluster.Coordinators)
	expected, err := rpc.ReadSecretFile(cluster.SecretFile)
	require.NoError(t, err)

	require.NoError(t, os.Remove(manifestPath))
	_, err = WriteConfiguration(directory, coordinators)
	require.ErrorContains(t, err, ".secret already exists")
	require.NoFileExists(t, manifestPath)
	actual, err := rpc.ReadSecretFile(cluster.SecretFile)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFurtherCellSharesTheSecretOfTheCluster(t *testing.T) {
	directory, first, second := t.TempDir(), []string{"a:1", "b:1", "c:1"}, []string{"d:1", "e:1", "f:1"}
	_, err := WriteCellConfiguration(directory, 1, second)
	require.ErrorContains(t, err, "first 'zalstore init'")
	_, err = WriteConfiguration(directory, first)
	require.NoError(t, err)
	_, err = WriteCellConfiguration(directory, 1, first)
	require.ErrorContains(t, err, "already has cell 0")

	paths, err := WriteCellConfiguration(directory, 1, second)
	require.NoError(t, err)
	cell, err := manifest.Read(paths[0])
	require.NoError(t, err)
	require.Equal(t, second, cell.Coordinators)
	cluster, err := manifest.Read(filepath.Join(directory, manifest.FileName))
	require.NoError(t, err)
	require.NotEmpty(t, cluster.DeploymentID)
	require.NotContains(t, []string{"", cluster.DeploymentID}, cell.DeploymentID)
	require.Equal(t, filepath.Join(directory, manifest.SecretFileName), cell.SecretFile)
	require.NoFileExists(t, filepath.Join(directory, "cell-1", "root.key"))
	_, err = WriteCellConfiguration(directory, 1, second)
	require.ErrorContains(t, err, "already exists")
}

package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestManifestPinsTheClusterID(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	var status struct {
		ClusterID string `json:"cluster_id"`
	}
	cluster.RunJSON(&status, "status")
	require.NotEmpty(t, status.ClusterID)
	config, err := client.ReadConfig(cluster.ManifestPath)
	require.NoError(t, err)
	require.Equal(t, status.ClusterID, config.ClusterID)

	setClusterID := func(id string) {
		cluster.Manifest.ClusterID = id
		require.NoError(t, manifest.Write(cluster.ManifestPath, cluster.Manifest))
	}
	setClusterID(strings.ToUpper(status.ClusterID) + " ")
	cluster.MustRun("ls")
	setClusterID("production")
	requireFailure(t, cluster.Run("ls"), exitUsage, `"cluster_id" of the --cluster file is "production"`)
	setClusterID("0000000000000001")
	overrides := []string{
		"--coordinator-addresses", cluster.Coordinators[0].Address, "--secret-file", cluster.Manifest.SecretFile,
	}
	commands := [][]string{{"bucket", "create", "photos"}, {"status"}, append([]string{"ls"}, overrides...)}
	for _, arguments := range commands {
		result := cluster.Run(arguments...)
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stdout+result.Stderr, "expected the configured cluster_id 0000000000000001")
	}
	cluster.MustRun(append([]string{"ls", "--cluster", cluster.ManifestPath + ".absent"}, overrides...)...)
}

func TestRestoreRefusesBackupOfAnotherClusterThanThePinnedOne(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	backupPath, first := filepath.Join(t.TempDir(), "metadata.zbak"), cluster.Coordinators[0]
	cluster.MustRun("backup", backupPath)
	testcluster.KillNodes(cluster.Coordinators...)
	cluster.Manifest.ClusterID = "0000000000000001"
	require.NoError(t, manifest.Write(cluster.ManifestPath, cluster.Manifest))

	result := cluster.Run("restore", backupPath, "--data-dir", t.TempDir(), "--advertise", first.Address, "--yes")
	requireFailure(t, result, 1, "expected the configured cluster_id 0000000000000001")
	// No volume was fenced.
	for _, coordinator := range cluster.Coordinators {
		coordinator.Start()
	}
	cluster.Manifest.ClusterID = ""
	require.NoError(t, manifest.Write(cluster.ManifestPath, cluster.Manifest))
	cluster.MustRun("status", "--wait", testcluster.WaitTimeout.String())
}

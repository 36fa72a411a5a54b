package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/manifest"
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
	for _, arguments := range [][]string{{"bucket", "create", "photos"}, {"status"}} {
		result := cluster.Run(arguments...)
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stdout+result.Stderr, "expected the configured cluster_id 0000000000000001")
	}
}

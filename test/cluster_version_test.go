package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestNewClusterNeedsNoRaiseAndNoDismissal(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	var report operator.VersionReport
	cluster.RunJSON(&report, "cluster-version")
	require.Equal(t, protocol.SupportedClusterVersion, report.ClusterVersion)
	require.Empty(t, report.ListObstacles())
	require.Empty(t, report.ListExclusions())
	require.Contains(t, cluster.MustRun("cluster-version", "raise"), "already has version 3")
	require.Equal(t, "No volume is ahead\n", cluster.MustRun("volume", "dismiss"))
}

package test

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestRollingRestartUnderLoad(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 4})
	load := cluster.StartLoad()
	for _, node := range slices.Concat(cluster.Coordinators, cluster.Volumes) {
		node.Stop()
		require.Contains(t, node.ReadLog(), "node stopped")
		node.Start()
		waitUntilHealthy(cluster)
	}
	load.StopAndVerify()
	require.Zero(t, getReport(cluster).Repair.CopiedCount)
	cluster.MustRun("fsck", "--deep")
}

func TestStoppingGatewayFinishesUpload(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	gateway := cluster.Gateways[0]
	connection, readResponse := startRawPut(t, testcluster.NewS3Client(cluster.Manifest.S3), "a", len("before after"))
	fmt.Fprint(connection, "before")
	gateway.SendSignal(syscall.SIGTERM)
	cluster.WaitForMetric("zalstore_node_ready", 0, gateway)
	gateway.SendSignal(syscall.SIGTERM)

	fmt.Fprint(connection, " after")
	status, body := readResponse()
	require.Equal(t, http.StatusOK, status, body)
	gateway.WaitForExit()
	require.Contains(t, gateway.ReadLog(), "node stopped")
	require.Equal(t, "before after", cluster.MustRun("get", "photos/a"))
}

func TestStoppingGatewayServesUntilLoadBalancerNotices(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	gateway := cluster.Gateways[0]
	gateway.Argv = append(gateway.Argv, "--shutdown-delay=1h")
	gateway.Restart()
	gateway.SendSignal(syscall.SIGTERM)
	cluster.WaitForMetric("zalstore_node_ready", 0, gateway)

	response, err := http.Get(cluster.Manifest.S3.Endpoints[0])
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.True(t, response.Close, "a stopping gateway must send Connection: close")

	cluster.StartLoad().StopAndVerify()
	status, _ := fetchMonitoringPath(t, gateway, "/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
}

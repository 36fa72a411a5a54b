package test

import (
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

func TestTargetOfAGatewayOnAllInterfacesNeedsNoHostName(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	gateway, password := cluster.Gateways[0], strings.TrimSpace(cluster.MustRun("password"))
	_, port, err := net.SplitHostPort(gateway.GetMetricsAddress())
	require.NoError(t, err)
	gateway.Stop()
	gateway.Argv = append(gateway.Argv, "--metrics-listen", "0.0.0.0:"+port)
	gateway.Start()
	var targets string
	testcluster.WaitUntil(t, func() error {
		_, targets = fetchMonitoringPath(t, cluster.Coordinators[0], "/targets", password)
		if !strings.Contains(targets, "gateway") {
			return fmt.Errorf("targets lack the gateway: %s", targets)
		}
		return nil
	})
	require.Contains(t, targets, `"127.0.0.1:`+port+`"`)
}

func TestVolumeListNamesTheDirectoryOfADeadVolume(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	volume := cluster.Volumes[0]
	directory, err := filepath.EvalSymlinks(volume.DataDirectory)
	require.NoError(t, err)
	volume.Kill()
	require.Regexp(t, `(?m)^`+volume.Name+` .* `+regexp.QuoteMeta(directory)+`$`, cluster.MustRun("volume", "list"))
	require.Contains(t, cluster.MustRun("volume", "list", "--json"), `"directory":"`+directory+`"`)
}

package devcluster

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/manifest"
)

func TestNodesUseEachPortOfTheRangeOnce(t *testing.T) {
	layout := Layout{CoordinatorCount: 5, VolumeCount: 7, GatewayCount: 3, BasePort: 9000}
	cluster := describeCluster(Config{Layout: layout})
	var expected, actual []string
	for offset := range layout.CountPorts() {
		expected = append(expected, formatAddress(9000+offset))
	}
	for _, node := range cluster.Nodes {
		actual = append(actual, node.Address, node.GetMetricsAddress())
	}
	require.ElementsMatch(t, expected, actual)
	require.Equal(t, "http://127.0.0.1:9000", cluster.S3.Endpoints[0])
}

func TestReopenedClusterKeepsItsNodesWhenItGrows(t *testing.T) {
	directory := t.TempDir()
	stored := Layout{CoordinatorCount: 5, VolumeCount: 4, GatewayCount: 1, FailureDomainCount: 3, BasePort: 8000}
	require.NoError(t, writeSettings(directory, settings{Layout: stored}))
	reopened, err := readSettings(Config{Directory: directory, Layout: Layout{VolumeCount: 9, GatewayCount: 2}})
	require.NoError(t, err)

	// Only the default share of cores depends on the number of nodes.
	maxCores := map[string]string{"max-cores": "3"}
	nodeFlags := map[manifest.Role]map[string]string{manifest.RoleVolume: maxCores, manifest.RoleGateway: maxCores}
	grown := describeCluster(Config{Layout: reopened.Layout, NodeFlags: nodeFlags})
	require.Len(t, grown.GetNodes(manifest.RoleVolume), 9)
	require.Subset(t, grown.Nodes, describeCluster(Config{Layout: stored, NodeFlags: nodeFlags}).Nodes)
}

func TestNodesKeepTheirAddressesWhenCellsAndVolumesAreAdded(t *testing.T) {
	directory, addresses := t.TempDir(), map[string]string{}
	for _, layout := range []Layout{{CellCount: 2}, {VolumeCount: 8}, {CellCount: 4, VolumeCount: 9}, {}} {
		stored, err := readSettings(Config{Directory: directory, Layout: layout})
		require.NoError(t, err)
		require.NoError(t, writeSettings(directory, stored))
		nodes, isUsed := describeCluster(Config{Layout: stored.Layout}).Nodes, map[string]bool{}
		for _, node := range nodes {
			addresses[node.Name] = cmp.Or(addresses[node.Name], node.Address)
			require.Equal(t, addresses[node.Name], node.Address, node.Name)
			isUsed[node.Address] = true
		}
		require.Len(t, isUsed, stored.CountPorts()/PortsPerNode)
	}
	require.Len(t, addresses, 4*(3+9)+1)
	_, err := readSettings(Config{Directory: directory, Layout: Layout{CellCount: 3}})
	require.ErrorContains(t, err, "--cells is 3, but the stored cluster has 4")
}

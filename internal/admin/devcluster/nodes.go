package devcluster

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/admin/deploy"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/gateway"
)

const (
	maxVolumeCountWithHeadroom = 32
	maxCellCountWithLargeCache = 4
)

func formatAddress(port int) string {
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// describeCluster returns the manifest of config without process IDs and without the access key.
func describeCluster(config Config) *manifest.Manifest {
	cluster := &manifest.Manifest{SecretFile: filepath.Join(config.Directory, manifest.SecretFileName)}
	ports := config.assignPorts()
	addNodes := func(cell manifest.Cell, role manifest.Role, count int, arguments ...string) {
		for number := 1; number <= count; number++ {
			port := ports[nodeID{cell.Number, role, number}]
			cluster.Nodes = append(cluster.Nodes, config.DescribeCellNode(cell, role, number, port, arguments...))
		}
	}
	var cells []manifest.Cell
	var cellAddresses, gatewayArguments []string
	for cellNumber := range config.countCells() {
		cell := manifest.Cell{Number: cellNumber}
		for number := 1; number <= config.CoordinatorCount; number++ {
			address := formatAddress(ports[nodeID{cellNumber, manifest.RoleCoordinator, number}])
			if cell.Coordinators = append(cell.Coordinators, address); cellNumber > 0 {
				cellAddresses = append(cellAddresses, fmt.Sprintf("%d=%s", cellNumber, address))
			}
		}
		addNodes(cell, manifest.RoleCoordinator, config.CoordinatorCount)
		addNodes(cell, manifest.RoleVolume, config.VolumeCount)
		cells = append(cells, cell)
	}
	if cluster.Coordinators = cells[0].Coordinators; len(cells) > 1 {
		cluster.Cells, gatewayArguments = cells, []string{"--cell-addresses", strings.Join(cellAddresses, ",")}
	}
	addNodes(cells[0], manifest.RoleGateway, config.GatewayCount, gatewayArguments...)

	gatewayFlags, scheme := config.NodeFlags[manifest.RoleGateway], "http://"
	if gatewayFlags["tls-cert"] != "" {
		scheme = "https://"
	}
	cluster.S3.Region = cmp.Or(gatewayFlags["region"], gateway.DefaultRegion)
	for _, node := range cluster.GetNodes(manifest.RoleGateway) {
		cluster.S3.Endpoints = append(cluster.S3.Endpoints, scheme+node.Address)
	}
	return cluster
}

// DescribeNode is DescribeCellNode for cell 0.
func (c Config) DescribeNode(role manifest.Role, number, port int, coordinators []string) manifest.Node {
	return c.DescribeCellNode(manifest.Cell{Coordinators: coordinators}, role, number, port)
}

// DescribeCellNode returns the paths and the command line, with arguments, of a node that listens on port and port+1.
func (c Config) DescribeCellNode(
	cell manifest.Cell, role manifest.Role, number, port int, arguments ...string,
) manifest.Node {
	name := manifest.FormatNodeName(cell.Number, role, number)
	node := manifest.Node{
		Name:       name,
		Role:       role,
		Argv:       []string{c.Executable, string(role)},
		LogFile:    filepath.Join(c.Directory, logDirectoryName, name+".log"),
		MetricsURL: "http://" + formatAddress(port+1) + "/metrics",
		Address:    formatAddress(port),
	}
	if role != manifest.RoleGateway {
		node.Cell, node.DataDirectory = &cell.Number, filepath.Join(c.Directory, name)
		node.Argv = append(node.Argv, "--data-dir", node.DataDirectory)
	}
	node.Argv = append(node.Argv, "--listen", node.Address, "--metrics-listen", node.GetMetricsAddress(),
		"--coordinator-addresses", strings.Join(cell.Coordinators, ","),
		"--secret-file", filepath.Join(c.Directory, deploy.GetSecretFileName(deploy.GetCredentialRole(role))))
	node.Argv = append(node.Argv, arguments...)
	if role == manifest.RoleVolume {
		node.FailureDomain = name
		if c.FailureDomainCount > 0 {
			node.FailureDomain = fmt.Sprintf("rack-%d", (number-1)%c.FailureDomainCount+1)
		}
		node.Argv = append(node.Argv, "--name", name, "--failure-domain", node.FailureDomain)
	}
	flags := map[string]string{"max-cores": fmt.Sprint(c.computeCoreShare(role, runtime.GOMAXPROCS(0)))}
	// Even an idle volume fills its headroom with garbage in the end.
	if role == manifest.RoleVolume && c.countCells()*c.VolumeCount > maxVolumeCountWithHeadroom {
		flags["gc-headroom"], flags["read-cache-size"] = "0", "64MiB"
	}
	// A coordinator's default assumes that it has the machine to itself.
	if role == manifest.RoleCoordinator {
		flags["metadata-cache-size"] = "1GiB"
		if c.countCells() > maxCellCountWithLargeCache {
			flags["metadata-cache-size"] = "256MiB"
		}
		if path := findRootKeyFile(c.Directory); path != "" {
			flags["root-key-file"] = path
		}
	}
	maps.Copy(flags, c.NodeFlags[role])
	for _, flag := range slices.Sorted(maps.Keys(flags)) {
		// These flags would give every node the same identity, or attach it to another cluster.
		if flag != "advertise" && flag != "cluster" && !slices.Contains(node.Argv, "--"+flag) {
			node.Argv = append(node.Argv, "--"+flag+"="+flags[flag])
		}
	}
	return node
}

// computeCoreShare divides coreCount among the nodes. Processes that each assume the whole machine spend much of it on
// waking idle threads (journal/go-runtime-settings.md).
func (l Layout) computeCoreShare(role manifest.Role, coreCount int) int {
	const minShare = 2
	nodeCount := map[manifest.Role]int{
		manifest.RoleCoordinator: l.countCells() * l.CoordinatorCount, manifest.RoleVolume: l.countCells() * l.VolumeCount,
		manifest.RoleGateway: l.GatewayCount,
	}[role]
	return max(coreCount/2/nodeCount, minShare)
}

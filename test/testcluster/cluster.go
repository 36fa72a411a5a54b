// Package testcluster runs `zalstore dev` for multi-process tests and injects faults into its nodes.
//
// Its functions fail the test on any error, so call them on the test's goroutine. Every process ends with the test,
// and on Linux also when the test process is killed. A failed test prints the end of every log.
package testcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/devcluster"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/testutil/testport"
)

// The timeouts only detect hangs. They are generous enough for a busy machine with 2 cores.
const (
	WaitTimeout    = 2 * time.Minute
	CommandTimeout = 3 * time.Minute
)

const printedLogLines = 40

// Options configures Start. Zero counts select the defaults of `zalstore dev`.
type Options struct {
	CoordinatorCount, VolumeCount, GatewayCount, FailureDomainCount int
	// CellCount multiplies the coordinators and volumes.
	CellCount int
	// MaxCellCount reserves the ports for SetCellCount.
	MaxCellCount int
	// Environment holds variables such as "ZALSTORE_DELETION_GRACE=1s", which become flags of the nodes.
	Environment []string
	// Executable defaults to GetExecutable.
	Executable string
}

// Cluster is a running `zalstore dev`.
type Cluster struct {
	Directory    string
	ManifestPath string
	Manifest     *manifest.Manifest
	// Dev is the launcher, whose output goes to DevLogFile.
	Dev        *devcluster.Process
	DevLogFile string

	// Coordinators and Volumes hold the nodes of all cells, in ascending cell number.
	Coordinators, Volumes, Gateways []*Node

	t           testing.TB
	config      devcluster.Config
	environment []string
}

// Start starts a cluster in a temporary directory, on reserved ports, and waits until it accepts puts.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	config := devcluster.Config{Directory: t.TempDir(), Executable: options.Executable, Layout: devcluster.Layout{
		CellCount: options.CellCount, CoordinatorCount: options.CoordinatorCount, VolumeCount: options.VolumeCount,
		GatewayCount: options.GatewayCount, FailureDomainCount: options.FailureDomainCount,
	}.WithDefaults(devcluster.DefaultLayout)}
	if config.Executable == "" {
		config.Executable = GetExecutable(t)
	}
	largest := config.Layout
	largest.CellCount = max(config.CellCount, options.MaxCellCount)
	config.BasePort = ReservePorts(t, largest.CountPorts())
	c := &Cluster{
		Directory: config.Directory, ManifestPath: filepath.Join(config.Directory, manifest.FileName),
		DevLogFile: filepath.Join(config.Directory, "dev.log"), t: t, config: config, environment: options.Environment,
	}
	t.Cleanup(c.cleanUp)
	c.StartDev()
	return c
}

// ReservePorts returns the first of count consecutive free ports, which are reserved until the test ends.
func ReservePorts(t testing.TB, count int) int {
	t.Helper()
	port, release, err := testport.Reserve(count)
	require.NoError(t, err)
	t.Cleanup(release)
	return port
}

// WaitUntil calls check until it returns nil, and fails the test with its last error after WaitTimeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	require.NoError(t, operator.WaitUntil(ctx, check))
}

// SetExecutable selects the program of later calls of StartDev and of commands.
func (c *Cluster) SetExecutable(path string) {
	c.config.Executable = path
}

// SetCellCount selects the number of cells of later calls of StartDev, up to Options.MaxCellCount.
func (c *Cluster) SetCellCount(count int) {
	c.config.CellCount = count
}

// StartDev runs `zalstore dev` again after StopDev, with further arguments, and replaces the Node values.
func (c *Cluster) StartDev(arguments ...string) {
	c.t.Helper()
	staleManifest, _ := os.ReadFile(c.ManifestPath)
	if c.config.CellCount > 1 { // Earlier releases lack the flag.
		arguments = append([]string{fmt.Sprint("--cells=", c.config.CellCount)}, arguments...)
	}
	var err error
	c.Dev, err = devcluster.StartProcess(append([]string{
		c.config.Executable, "dev", "--dir", c.Directory, fmt.Sprint("--base-port=", c.config.BasePort),
		fmt.Sprint("--coordinators=", c.config.CoordinatorCount), fmt.Sprint("--volumes=", c.config.VolumeCount),
		fmt.Sprint("--gateways=", c.config.GatewayCount), fmt.Sprint("--failure-domains=", c.config.FailureDomainCount),
	}, arguments...), c.DevLogFile, c.environment...)
	require.NoError(c.t, err)
	WaitUntil(c.t, func() error {
		require.False(c.t, c.Dev.HasExited(), "zalstore dev exited during startup")
		content, err := os.ReadFile(c.ManifestPath)
		if err == nil && slices.Equal(content, staleManifest) {
			return errors.New("manifest is stale")
		}
		return err
	})
	c.Manifest, err = manifest.Read(c.ManifestPath)
	require.NoError(c.t, err)
	c.Coordinators, c.Volumes, c.Gateways = nil, nil, nil
	for _, description := range c.Manifest.Nodes {
		c.registerNode(description).attachProcess(description.PID)
	}
}

// StopDev sends SIGTERM to `zalstore dev`, requires exit code 0, and kills the nodes that the test has started.
func (c *Cluster) StopDev() {
	c.t.Helper()
	status := c.Dev.Stop(WaitTimeout)
	require.True(c.t, status.Success(), "zalstore dev ended with %v", status)
	for _, node := range c.GetNodes() {
		if node.child != nil {
			node.Kill()
		}
	}
}

func (c *Cluster) getRoleNodes(role manifest.Role) *[]*Node {
	return map[manifest.Role]*[]*Node{
		manifest.RoleCoordinator: &c.Coordinators, manifest.RoleVolume: &c.Volumes, manifest.RoleGateway: &c.Gateways,
	}[role]
}

func (c *Cluster) registerNode(description manifest.Node) *Node {
	node, nodes := NewNode(c.t, description), c.getRoleNodes(description.Role)
	*nodes = append(*nodes, node)
	return node
}

// AddNode starts a further node with the cluster's Options.Environment. It does not wait until the node is ready.
func (c *Cluster) AddNode(role manifest.Role, arguments ...string) *Node {
	c.t.Helper()
	node := c.DescribeNewNode(role)
	node.Argv = append(node.Argv, arguments...)
	node.Start()
	return node
}

// DescribeNewNode is AddNode that leaves it to the caller to start the node.
func (c *Cluster) DescribeNewNode(role manifest.Role) *Node {
	c.t.Helper()
	port := ReservePorts(c.t, devcluster.PortsPerNode)
	node := c.registerNode(c.config.DescribeNode(role, len(*c.getRoleNodes(role))+1, port, c.Manifest.Coordinators))
	node.Environment = c.environment
	c.t.Cleanup(node.Kill) // Before its ports are released.
	return node
}

// GetNodes returns the coordinators, volumes and gateways.
func (c *Cluster) GetNodes() []*Node {
	return slices.Concat(c.Coordinators, c.Volumes, c.Gateways)
}

// FindNode returns the node with the given name or address.
func (c *Cluster) FindNode(nameOrAddress string) *Node {
	c.t.Helper()
	nodes := c.GetNodes()
	index := slices.IndexFunc(nodes, func(node *Node) bool {
		return node.Name == nameOrAddress || node.Address == nameOrAddress
	})
	require.GreaterOrEqual(c.t, index, 0, "no node has the name or address %q", nameOrAddress)
	return nodes[index]
}

// SelectCell returns those of nodes that are in cell.
func SelectCell(nodes []*Node, cell int) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return !node.IsInCell(cell) })
}

// WaitForLeader is WaitForCellLeader for cell 0.
func (c *Cluster) WaitForLeader() *Node {
	c.t.Helper()
	return c.WaitForCellLeader(0)
}

// WaitForCellLeader returns a coordinator of cell that is not paused and reports that it leads.
func (c *Cluster) WaitForCellLeader(cell int) (leader *Node) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		for _, leader = range SelectCell(c.Coordinators, cell) {
			if value, err := leader.ReadMetric("zalstore_raft_is_leader"); err == nil && value == 1 {
				return nil
			}
		}
		return errors.New("no coordinator is the leader")
	})
	return leader
}

// NewCommand returns a Command that selects this cluster.
func (c *Cluster) NewCommand() Command {
	return Command{Executable: c.config.Executable, Environment: []string{"ZALSTORE_CLUSTER=" + c.ManifestPath}}
}

// Run runs a zalstore command against this cluster.
func (c *Cluster) Run(arguments ...string) Result {
	c.t.Helper()
	return c.NewCommand().Run(c.t, arguments...)
}

// MustRun is Run that requires exit code 0 and returns the standard output.
func (c *Cluster) MustRun(arguments ...string) string {
	c.t.Helper()
	return c.NewCommand().MustRun(c.t, arguments...)
}

// RunJSON is MustRun with --json, which decodes the output into result.
func (c *Cluster) RunJSON(result any, arguments ...string) {
	c.t.Helper()
	output := c.MustRun(append(slices.Clip(arguments), "--json")...)
	require.NoError(c.t, json.Unmarshal([]byte(output), result), "output of %q: %s", arguments, output)
}

func (c *Cluster) cleanUp() {
	if c.t.Failed() {
		logFiles, _ := filepath.Glob(filepath.Join(c.Directory, "logs", "*.log"))
		for _, logFile := range append(logFiles, c.DevLogFile) {
			PrintLog(c.t, logFile)
		}
	}
	KillNodes(c.GetNodes()...)
	if c.Dev != nil {
		c.Dev.Stop(WaitTimeout)
	}
}

// PrintLog adds the last lines of logFile to the test's output.
func PrintLog(t testing.TB, logFile string) {
	content, _ := os.ReadFile(logFile) // A node that never started has no log.
	lines := slices.Collect(strings.Lines(string(content)))
	t.Logf("end of %s:\n%s", filepath.Base(logFile), strings.Join(lines[max(0, len(lines)-printedLogLines):], ""))
}

//go:build scale

package scale

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/deploy"
	"github.com/zalvora/zalstore/internal/admin/devcluster"
	"github.com/zalvora/zalstore/internal/admin/reconcile"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/test/testcluster"
)

var (
	coresPerCell  = flag.Int("cores-per-cell", 0, "cores to which each cell is pinned (default no pinning)")
	metadataCache = flag.String("metadata-cache-size", "1GiB", "--metadata-cache-size of each coordinator")
)

// deployment holds the secrets, the directory and the cells of one namespace.
type deployment struct {
	t       *testing.T
	config  devcluster.Config
	secret  rpc.Secret
	network rpc.Network
	// cells is indexed by cell number.
	cells []*group
}

func newDeployment(t *testing.T) *deployment {
	d := &deployment{t: t, secret: rpc.GenerateSecret(), config: devcluster.Config{
		Layout: devcluster.DefaultLayout, Directory: t.TempDir(), Executable: getExecutable(t),
		NodeFlags: map[manifest.Role]map[string]string{
			manifest.RoleCoordinator: {
				"max-cores": *coordinatorCores, "metadata-cache-size": *metadataCache,
			},
			manifest.RoleGateway: {"max-cores": "0", "cache-size": "0"},
		},
	}}
	_, err := deploy.WriteSecretFiles(d.config.Directory, d.secret)
	require.NoError(t, err)
	require.NoError(t, manifest.WritePrivateFile(
		filepath.Join(d.config.Directory, chunkcipher.RootKeyFileName), chunkcipher.GenerateRootKey().EncodeFile()))
	d.network, err = rpc.NewTLSNetwork(d.secret)
	require.NoError(t, err)
	return d
}

func (d *deployment) getSecretPath() string {
	return filepath.Join(d.config.Directory, manifest.SecretFileName)
}

// addCell returns a cell whose coordinators have not been started.
func (d *deployment) addCell(coordinatorCount int) *group {
	cell := manifest.Cell{Number: len(d.cells)}
	var ports []int
	for range coordinatorCount {
		port := testcluster.ReservePorts(d.t, devcluster.PortsPerNode)
		ports, cell.Coordinators = append(ports, port), append(cell.Coordinators, fmt.Sprint("127.0.0.1:", port))
	}
	g := connectGroup(d.t, d.secret, cell.Coordinators)
	for index, port := range ports {
		node := d.newNode(d.config.DescribeCellNode(cell, manifest.RoleCoordinator, index+1, port), cell.Number)
		if *cgroupDirectory != "" {
			node.Argv = limitMemory(d.t, *cgroupDirectory, *memoryMebibytes*mebibyte, node.Argv)
			d.t.Cleanup(node.Kill) // Before its cgroup is removed.
		}
		g.coordinators = append(g.coordinators, node)
	}
	d.cells = append(d.cells, g)
	return g
}

// newNode returns a node that runs on the cores of cellNumber, and is killed at the end of the test.
func (d *deployment) newNode(description manifest.Node, cellNumber int) *testcluster.Node {
	require.NoError(d.t, os.MkdirAll(filepath.Dir(description.LogFile), 0o700))
	node := testcluster.NewNode(d.t, description)
	node.Argv = d.pinToCell(cellNumber, node.Argv)
	d.t.Cleanup(func() {
		if node.Kill(); d.t.Failed() {
			testcluster.PrintLog(d.t, node.LogFile)
		}
	})
	return node
}

// pinToCell returns a command line that runs argv on the share that cellNumber has of this process's cores.
func (d *deployment) pinToCell(cellNumber int, argv []string) []string {
	if *coresPerCell == 0 {
		return argv
	}
	process, err := procfs.Self()
	require.NoError(d.t, err)
	status, err := process.NewStatus()
	require.NoError(d.t, err)
	firstIndex := cellNumber * *coresPerCell
	require.LessOrEqual(d.t, firstIndex+*coresPerCell, len(status.CpusAllowedList), "cores that -cores-per-cell needs")
	var cores []string
	for _, core := range status.CpusAllowedList[firstIndex:][:*coresPerCell] {
		cores = append(cores, fmt.Sprint(core))
	}
	return slices.Concat([]string{"taskset", "-c", strings.Join(cores, ",")}, argv)
}

func (d *deployment) listCells() (cells []manifest.Cell) {
	for number, g := range d.cells {
		cells = append(cells, manifest.Cell{Number: number, Coordinators: g.addresses})
	}
	return cells
}

// joinCells makes the cells, which must have volumes and no bucket, one namespace with equal shares of the slots.
func (d *deployment) joinCells() {
	cells := d.listCells()
	config := reconcile.Config{Network: d.network, Cells: cells[:1]}
	for _, cell := range cells[1:] {
		_, err := reconcile.AddCell(d.t.Context(), config, cell)
		require.NoError(d.t, err, "add cell %d", cell.Number)
	}
	require.NoError(d.t, reconcile.DivideSlots(d.t.Context(), config))
}

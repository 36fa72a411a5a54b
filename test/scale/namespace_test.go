//go:build scale

package scale

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/admin/devcluster"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/test/testcluster"
)

// roleLeader gives the leaders their own entry in the usage of a bench.Report.
const roleLeader = "leader"

var (
	gatewayCount = flag.Int("gateways", 0, "number of gateways of TestCells (default one for each cell)")
	objectSize   = flag.String("object-size", "4KB", "size of the objects of TestCells")
)

// namespace is a deployment with stub volumes and gateways. Every gateway serves all cells.
type namespace struct {
	*deployment
	stubProcesses, gateways []*testcluster.Node
	access                  manifest.S3
}

func startNamespace(t *testing.T, cellCount int) *namespace {
	n := &namespace{deployment: newDeployment(t)}
	for number := range cellCount {
		for _, node := range n.addCell(*coordinatorCount).coordinators {
			node.Start()
		}
		n.stubProcesses = append(n.stubProcesses, n.newStubProcess(n.listCells()[number]))
	}
	for number, g := range n.cells {
		g.coordinators[0].WaitUntilReady()
		n.stubProcesses[number].Start()
	}
	for _, g := range n.cells {
		g.waitForVolumeCount(*volumesPerCell)
	}
	n.joinCells()
	n.createAccessKey()
	for number := range cmp.Or(*gatewayCount, cellCount) {
		port := testcluster.ReservePorts(t, devcluster.PortsPerNode)
		node := n.newNode(n.config.DescribeNode(manifest.RoleGateway, number+1, port, n.cells[0].addresses), number)
		node.Start()
		n.gateways = append(n.gateways, node)
	}
	for _, node := range n.gateways {
		node.WaitUntilReady()
	}
	return n
}

// createAccessKey also creates the bucket.
func (n *namespace) createAccessKey() {
	config := client.Config{Coordinators: n.cells[0].addresses, Secret: client.NewSecret(n.secret.Encode())}
	store, err := client.New(config)
	require.NoError(n.t, err)
	defer store.Close()
	require.NoError(n.t, store.CreateBucket(n.t.Context(), bucketName))
	key, err := store.CreateAccessKey(n.t.Context(), "bench",
		[]client.Grant{{Bucket: client.AllBuckets, Actions: client.AllActions}})
	require.NoError(n.t, err)
	n.access = manifest.S3{Region: gateway.DefaultRegion, AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

// listNodesByRole returns the processes under the roles of a manifest, and the present leaders under roleLeader.
func (n *namespace) listNodesByRole() map[manifest.Role][]*testcluster.Node {
	nodes := map[manifest.Role][]*testcluster.Node{manifest.RoleGateway: n.gateways, manifest.RoleVolume: n.stubProcesses}
	for _, g := range n.cells {
		index := g.findLeaderIndex()
		nodes[roleLeader] = append(nodes[roleLeader], g.coordinators[index])
		nodes[manifest.RoleCoordinator] = slices.Concat(
			nodes[manifest.RoleCoordinator], g.coordinators[:index], g.coordinators[index+1:])
	}
	return nodes
}

// writeManifest returns the path of a manifest whose only S3 endpoint is the gateway at gatewayIndex.
func (n *namespace) writeManifest(gatewayIndex int, nodesByRole map[manifest.Role][]*testcluster.Node) string {
	cluster := &manifest.Manifest{
		Coordinators: n.cells[0].addresses, Cells: n.listCells(), SecretFile: n.getSecretPath(), S3: n.access,
	}
	cluster.S3.Endpoints = []string{"http://" + n.gateways[gatewayIndex].Address}
	for role, nodes := range nodesByRole {
		for _, node := range nodes {
			cluster.Nodes = append(cluster.Nodes, node.Node)
			cluster.Nodes[len(cluster.Nodes)-1].Role = role
		}
	}
	path := filepath.Join(n.config.Directory, fmt.Sprintf("cluster-%d.json", gatewayIndex))
	require.NoError(n.t, manifest.Write(path, cluster))
	return path
}

// runGenerators runs `zalstore bench` against every gateway at once. The first report has the usage of all nodes.
func (n *namespace) runGenerators(arguments ...string) []*bench.Report {
	var generators errgroup.Group
	reports, nodesByRole := make([]*bench.Report, len(n.gateways)), n.listNodesByRole()
	for index := range n.gateways {
		argv := n.pinToCell(index, slices.Concat([]string{
			n.config.Executable, "bench", "--json", "--cluster", n.writeManifest(index, nodesByRole), "--bucket", bucketName,
			"--size=" + *objectSize, "--size-sigma=0", "--uniform", "--keep",
		}, arguments))
		nodesByRole = nil // Only the first generator reads the usage.
		generators.Go(func() error {
			var errorOutput bytes.Buffer
			command := exec.CommandContext(n.t.Context(), argv[0], argv[1:]...)
			command.Stderr = &errorOutput
			output, err := command.Output()
			if decodeErr := json.Unmarshal(output, &reports[index]); decodeErr != nil {
				return fmt.Errorf("generator %d with %q: %w: %s", index, arguments, cmp.Or(err, decodeErr), &errorOutput)
			}
			// The test continues, so that it still reports the other measurements.
			assert.NoError(n.t, err, "generator %d has %d wrong answers and the errors %v",
				index, reports[index].WrongCount, reports[index].ErrorMessages)
			return nil
		})
	}
	require.NoError(n.t, generators.Wait())
	return reports
}

package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/history"
	"github.com/zalvora/zalstore/test/testcluster"
)

const workloadBucket = "workload"

type node = testcluster.Node

// release is a zalstore binary.
type release struct {
	name, executable string
	// environment is that of its command line tool.
	environment []string
}

// mixedCluster is a cluster that the previous release has formed, under a workload through each gateway and through
// this release's Go client.
type mixedCluster struct {
	*testcluster.Cluster
	t                 *testing.T
	previous, current release
	admin             *operator.Client
	workload          *workload
	gatewayEndpoints  map[*node]*endpoint
	initialVersion    protocol.ClusterVersion
}

func startMixedCluster(t *testing.T) *mixedCluster {
	c := formCluster(t, protocol.ClusterVersion2)
	c.workload.startWorkers(c.workload.endpoints...)
	c.workload.waitForRequests()
	return c
}

// formCluster uses the release of initialVersion, and leaves it to the caller to start the workload.
func formCluster(t *testing.T, initialVersion protocol.ClusterVersion) *mixedCluster {
	c := &mixedCluster{
		t: t, gatewayEndpoints: map[*node]*endpoint{}, initialVersion: initialVersion,
		previous: release{name: "the previous release", executable: testcluster.GetReleaseExecutable(t, initialVersion)},
		current:  release{name: "this release", executable: testcluster.GetExecutable(t)},
	}
	// Without a cache, every get reads a volume.
	c.Cluster = testcluster.Start(t, testcluster.Options{
		VolumeCount: 4, GatewayCount: 2, MaxCellCount: 3, Executable: c.previous.executable,
		Environment: []string{"ZALSTORE_CACHE_SIZE=0", "ZALSTORE_DELETION_GRACE=5s"},
	})
	c.MustRun("bucket", "create", workloadBucket)
	if initialVersion == protocol.ClusterVersion0 {
		// The first release reads only a secret file without roles, which its command line tool still needs.
		sharedSecretFile := c.Manifest.SecretFile + ".shared"
		require.NoError(t, os.Link(c.Manifest.SecretFile, sharedSecretFile))
		c.newCommand(c.current).MustRun(t, "secret", "add", "--dir", filepath.Dir(c.Manifest.SecretFile))
		c.previous.environment = []string{"ZALSTORE_SECRET_FILE=" + sharedSecretFile}
	}
	c.admin = c.NewOperator()
	goClient := c.NewClient()
	c.workload = newWorkload(t)
	c.workload.addEndpoint("go-client", history.NewClientStore(goClient, workloadBucket))
	for _, gateway := range c.Gateways {
		store := history.NewS3Store(c.newS3Client(gateway, c.Manifest.S3).Client, workloadBucket)
		c.gatewayEndpoints[gateway] = c.workload.addEndpoint(gateway.Name, store)
	}
	return c
}

// newS3Client returns a client of gateway with the access key of access.
func (c *mixedCluster) newS3Client(gateway *node, access manifest.S3) testcluster.S3Client {
	access.Endpoints, access.Region = []string{"http://" + gateway.Address}, c.Manifest.S3.Region
	return testcluster.NewS3Client(access)
}

func (c *mixedCluster) logStep(format string, arguments ...any) {
	c.t.Helper()
	c.t.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// newCommand returns the command line tool of r.
func (c *mixedCluster) newCommand(r release) testcluster.Command {
	command := c.NewCommand()
	command.Executable, command.Environment = r.executable, slices.Concat(command.Environment, r.environment)
	return command
}

func (c *mixedCluster) waitUntilHealthy(r release) {
	c.t.Helper()
	c.newCommand(r).MustRun(c.t, "status", "--wait", testcluster.WaitTimeout.String())
}

// installRelease restarts with r, one at a time and as docs/operations.md says, those of nodes that run the other
// release. stop ends a node's process.
func (c *mixedCluster) installRelease(r release, stop func(*node), nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		if n.Argv[0] == r.executable {
			continue
		}
		c.logStep("restarting %s with %s", n.Name, r.name)
		gatewayEndpoint := c.gatewayEndpoints[n]
		if gatewayEndpoint != nil {
			c.workload.stopWorkers(gatewayEndpoint)
		}
		stop(n)
		n.Argv[0] = r.executable
		n.Start()
		n.WaitUntilReady()
		c.waitUntilHealthy(r)
		if gatewayEndpoint != nil {
			gatewayEndpoint.mayRefuse.Store(false)
			c.workload.startWorkers(gatewayEndpoint)
		}
		c.workload.waitForRequests()
	}
}

// transferLeadership returns once leader has served requests.
func (c *mixedCluster) transferLeadership(leader *node) {
	c.t.Helper()
	c.logStep("making %s the leader", leader.Name)
	testcluster.WaitUntil(c.t, func() error {
		if err := c.admin.TransferLeadership(c.t.Context(), leader.Address); err != nil {
			return err
		}
		c.workload.waitForRequests()
		if actual := c.WaitForLeader(); actual != leader {
			return fmt.Errorf("%s is the leader, expected %s", actual.Name, leader.Name)
		}
		return nil
	})
}

// replaceVolume adds an empty volume of r, and drains and removes old with the command line tool of r.
func (c *mixedCluster) replaceVolume(old *node, r release) {
	c.t.Helper()
	c.logStep("replacing %s by a volume of %s", old.Name, r.name)
	c.addNode(manifest.RoleVolume, r).WaitUntilReady()
	c.waitUntilHealthy(r)
	c.newCommand(r).MustRun(c.t, "volume", "drain", old.Name)
	c.newCommand(r).MustRun(c.t, "volume", "remove", old.Name, "--yes")
	old.Kill()
	c.waitUntilHealthy(r)
	c.workload.waitForRequests()
}

// addNode starts a further node of r with an empty data directory.
func (c *mixedCluster) addNode(role manifest.Role, r release) *node {
	added := c.DescribeNewNode(role)
	added.Argv[0] = r.executable
	added.Start()
	return added
}

// getRunningNodes returns the nodes other than excluded in the order of an upgrade.
func (c *mixedCluster) getRunningNodes(excluded ...*node) []*node {
	return slices.DeleteFunc(c.GetNodes(), func(n *node) bool { return !n.IsRunning() || slices.Contains(excluded, n) })
}

// runWithoutWorkload stops the workload while it calls step.
func (c *mixedCluster) runWithoutWorkload(step func()) {
	c.t.Helper()
	c.workload.stopWorkers(c.workload.endpoints...)
	step()
	c.workload.startWorkers(c.workload.endpoints...)
}

func (c *mixedCluster) requireNoPanic() {
	c.t.Helper()
	for _, n := range c.GetNodes() {
		require.NotRegexp(c.t, `(?m)^(panic|fatal error): `, n.ReadLog(), "log of %s", n.Name)
	}
}

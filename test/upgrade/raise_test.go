package upgrade_test

import (
	"fmt"
	"net/http"
	"regexp"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/base/monitor"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/testcluster"
)

var versionRefusalPattern = regexp.MustCompile(`format version|supports only version`)

func (c *mixedCluster) requireClusterVersion(expected protocol.ClusterVersion) {
	c.t.Helper()
	report, err := c.admin.GetVersionReport(c.t.Context())
	require.NoError(c.t, err)
	require.Equal(c.t, expected, report.ClusterVersion)
}

// requireRaiseIsRefused checks the command, and the leader's own refusal.
func (c *mixedCluster) requireRaiseIsRefused(previousNode *node) {
	c.t.Helper()
	c.transferLeadership(c.Coordinators[0])
	result := c.newCommand(c.current).Run(c.t, "cluster-version", "raise", "--yes")
	require.Equal(c.t, 1, result.ExitCode, result.Stderr)
	require.Regexp(c.t, previousNode.Name+"|"+regexp.QuoteMeta(previousNode.Address), result.Stderr)
	require.Error(c.t, c.admin.RaiseClusterVersion(c.t.Context(), protocol.SupportedClusterVersion))
	c.requireClusterVersion(c.initialVersion)
}

// raiseVersion keeps previousGateway under load, so the history shows whether it gives a wrong answer meanwhile. It
// then stops the gateway's workers.
func (c *mixedCluster) raiseVersion(previousGateway *node) {
	c.t.Helper()
	c.logStep("raising the cluster version")
	refused := c.gatewayEndpoints[previousGateway]
	refused.mayRefuse.Store(true)
	c.newCommand(c.current).MustRun(c.t, "cluster-version", "raise", "--yes")
	c.workload.stopWorkers(refused)
	c.requireClusterVersion(protocol.SupportedClusterVersion)
	c.workload.waitForRequests()
}

// requireGatewayIsRefused leaves it to verifyBucketContents to show that the requests had no effect.
func (c *mixedCluster) requireGatewayIsRefused(previousGateway *node, b *bucketContents) {
	c.t.Helper()
	ctx, store := c.t.Context(), c.newS3Client(previousGateway, c.Manifest.S3)
	_, getErr := store.GetBytes(ctx, b.name, "overwritten")
	_, listErr := store.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &b.name})
	_, deleteErr := store.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new("copy")})
	for request, err := range map[string]error{
		"get": getErr, "listing": listErr, "delete": deleteErr,
		"put":       store.PutBytes(ctx, b.name, "overwritten", []byte("content")),
		"empty put": store.PutBytes(ctx, b.name, "refused", nil),
	} {
		var response *smithyhttp.ResponseError
		require.ErrorAs(c.t, err, &response, request)
		require.GreaterOrEqual(c.t, response.HTTPStatusCode(), http.StatusInternalServerError, "%s: %v", request, err)
	}
}

// requireRefusedStart starts n, which is not running, with the previous release, and stops it once it has logged why
// it cannot serve.
func (c *mixedCluster) requireRefusedStart(n *node, logOffset int) {
	c.t.Helper()
	c.logStep("starting %s with the previous release", n.Name)
	n.Argv[0] = c.previous.executable
	n.Start()
	testcluster.WaitUntil(c.t, func() error {
		require.False(c.t, monitor.IsReady(n.GetMetricsAddress()), "%s is ready", n.Name)
		if log := n.ReadLog()[logOffset:]; !versionRefusalPattern.MatchString(log) {
			return fmt.Errorf("%s has not logged a refusal:\n%s", n.Name, log)
		}
		return nil
	})
	c.workload.waitForRequests()
	require.False(c.t, monitor.IsReady(n.GetMetricsAddress()), "%s is ready", n.Name)
	n.Kill()
}

// requireCoordinatorIsRefused tries the member's own directory and an empty one, and then returns it to service.
func (c *mixedCluster) requireCoordinatorIsRefused(member *node) {
	c.t.Helper()
	member.Stop()
	c.requireRefusedStart(member, len(member.ReadLog()))
	member.WipeData()
	c.requireRefusedStart(member, len(member.ReadLog()))
	c.installRelease(c.current, kill, member)
}

// requireVolumeIsRefused tries the volume's own directory and a further, empty volume.
func (c *mixedCluster) requireVolumeIsRefused(volume *node) {
	c.t.Helper()
	volume.Stop()
	c.requireRefusedStart(volume, len(volume.ReadLog()))
	c.installRelease(c.current, kill, volume)

	added := c.DescribeNewNode(manifest.RoleVolume)
	c.requireRefusedStart(added, 0)
	_, err := c.admin.FindVolume(c.t.Context(), added.Name, false)
	require.Equal(c.t, protocol.Code_VOLUME_NOT_FOUND, protocol.GetCode(err), "%v", err)
}

package coordinator_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func runBeforeRaise(t *testing.T, test func(*testing.T, *testCluster)) {
	runWithConfig(t, clustertest.Config{VolumeCount: 4, InitialVersion: new(protocol.ClusterVersion0)}, test)
}

func (c *testCluster) raiseVersion() {
	c.t.Helper()
	require.NoError(c.t, c.admin.RaiseClusterVersion(c.t.Context(), protocol.SupportedClusterVersion))
}

func (c *testCluster) getVersionReport() *operator.VersionReport {
	c.t.Helper()
	report, err := c.admin.GetVersionReport(c.t.Context())
	require.NoError(c.t, err)
	return report
}

func isOpenToFirstRelease(node *clustertest.Node) bool {
	_, err := disk.ReadStateFile(node.FS, node.DataDirectory+"/ROLE", 1)
	return err == nil
}

func TestRaiseEndsTheWarningAndChangesEveryVolumeDirectory(t *testing.T) {
	runBeforeRaise(t, func(t *testing.T, c *testCluster) {
		c.putPhotos(10)
		require.NoError(t, c.admin.WaitUntilHealthy(t.Context(), func(string) {}))
		report, err := c.admin.GetReport(t.Context())
		require.NoError(t, err)
		require.Len(t, report.Warnings, 1)
		require.Contains(t, report.Warnings[0], "cluster-version raise")
		absent := c.Volumes[0]
		require.NoError(t, absent.Stop())
		time.Sleep(time.Second)
		preview := c.getVersionReport()
		require.Empty(t, preview.ListObstacles())
		require.Len(t, preview.AbsentVolumes, 1)
		require.Equal(t, absent.Name, preview.AbsentVolumes[0].Name)
		require.True(t, isOpenToFirstRelease(c.Volumes[1]))

		c.raiseVersion()
		c.raiseVersion()
		require.True(t, isOpenToFirstRelease(absent))
		absent.Start()
		require.NoError(t, c.admin.WaitUntilHealthy(t.Context(), func(string) {}))
		for _, node := range c.Volumes {
			require.False(t, isOpenToFirstRelease(node), node.Name)
		}
		report, err = c.admin.GetReport(t.Context())
		require.NoError(t, err)
		require.Equal(t, protocol.SupportedClusterVersion, report.ClusterVersion)
		require.Empty(t, report.Warnings)
		c.putPhotos(10)
		c.requirePhotosReadable()
	})
}

func TestRaiseNeedsEveryCoordinator(t *testing.T) {
	runBeforeRaise(t, func(t *testing.T, c *testCluster) {
		c.Coordinators[2].Kill()
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"coordinator " + c.Coordinators[2].Address + " is down"},
			c.getVersionReport().ListObstacles())
		require.ErrorContains(t, c.admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion),
			c.Coordinators[2].Address)
		require.Equal(t, protocol.ClusterVersion0, c.getStatus().ClusterVersion)
	})
}

func TestRaisePreviewNamesCoordinatorThatTheLeaderHasNotHeardFrom(t *testing.T) {
	runBeforeRaise(t, func(t *testing.T, c *testCluster) {
		isolated := c.Coordinators[2]
		for _, node := range c.Coordinators {
			node.Kill()
		}
		for _, node := range c.Coordinators[:2] {
			c.Fabric.Block(isolated.Name, node.Name)
		}
		for _, node := range c.Coordinators {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"coordinator " + isolated.Address + " has not joined the leader yet"},
			c.getVersionReport().ListObstacles())
		require.ErrorContains(t, c.admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion),
			isolated.Address)
	})
}

func TestOldVolumeBlocksTheRaiseWhileLiveAndIsRefusedAfterIt(t *testing.T) {
	runBeforeRaise(t, func(t *testing.T, c *testCluster) {
		registration := &protocol.RegisterVolume{
			DiskId: []byte(rand.Text())[:16], Address: "old:1", Name: "old", Weight: 1,
		}
		registered := callLeader(c, protocol.MethodRegister, registration)
		heartbeat := &protocol.Heartbeat{
			ClusterId: registered.ClusterId, VolumeId: registered.Volume.VolumeId, Epoch: registered.Volume.Epoch,
		}
		callLeader(c, protocol.MethodHeartbeat, heartbeat)
		time.Sleep(protocol.HeartbeatInterval)
		require.Len(t, c.getVersionReport().ListObstacles(), 1)
		require.ErrorContains(t, c.admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion),
			"at old:1 supports only")

		time.Sleep(10 * protocol.HeartbeatInterval)
		c.raiseVersion()
		_, err := tryCallLeader(c, protocol.MethodHeartbeat, heartbeat)
		require.Equal(t, protocol.Code_UNSUPPORTED_VERSION, protocol.GetCode(err))
	})
}

func TestOldCallerIsListedWhileConnectedAndRefusedAfterTheRaise(t *testing.T) {
	runBeforeRaise(t, func(t *testing.T, c *testCluster) {
		c.putPhotos(1)
		c.requirePhotosReadable()
		require.Empty(t, c.getVersionReport().OldCallers)
		gateway, application := rpc.NewClient(c.NewNetwork("gateway")), rpc.NewClient(c.NewNetwork("application"))
		defer application.Close()
		lookUp := func() error {
			request := &protocol.LookupRequest{Bucket: testBucket, Key: c.keys[0]}
			_, err := protocol.MethodLookup.Call(t.Context(), application.GetPeer(c.CoordinatorAddresses[0]), request)
			return err
		}
		require.NoError(t, lookUp())
		query := &protocol.Query{Operation: &protocol.Query_ListAccessKeys{ListAccessKeys: &protocol.ListAccessKeys{}}}
		_, err := protocol.MethodQuery.Call(t.Context(), gateway.GetPeer(c.CoordinatorAddresses[1]), query)
		require.NoError(t, err)
		require.Equal(t, []operator.OldCaller{{Host: "application"}, {Host: "gateway", IsGateway: true}},
			c.getVersionReport().OldCallers)
		gateway.Close()
		time.Sleep(time.Second)
		require.Equal(t, []operator.OldCaller{{Host: "application"}}, c.getVersionReport().OldCallers)

		c.raiseVersion()
		time.Sleep(time.Second)
		require.Equal(t, protocol.Code_UNSUPPORTED_VERSION, protocol.GetCode(lookUp()))
		c.requirePhotosReadable()
	})
}

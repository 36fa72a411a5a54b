package routing

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestPinnedRouterTakesNoForeignClusterAtMostOfItsAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startSoleCoordinator(t, fabric, "foreign:1").setCluster(2, 99, 3, 3)
		fabric.Redirect("foreign:2", "foreign:1")
		router := startRouter(t, fabric, "foreign:1", "foreign:2", "own:1")
		router.PinCluster(1)
		requireCluster(t, router, 0)
		_, err := CallLeader(t.Context(), router, protocol.MethodLookup, &protocol.LookupRequest{})
		require.ErrorContains(t, err, "cluster 0000000000000002, expected the configured cluster_id 0000000000000001")

		startSoleCoordinator(t, fabric, "own:1").setCluster(1, 1, 1, 1)
		requireCluster(t, router, 1)
	})
}

func TestRouterWithADeploymentIDTakesNoForeignClusterAtMostOfItsAddresses(t *testing.T) {
	for foreignID, expectedError := range map[string]string{
		"other": `has the deployment_id "other", expected the configured "own"`, "": "are not members of cluster",
	} {
		synctest.Test(t, func(t *testing.T) {
			fabric := rpctest.NewFabric()
			startDeployedCoordinator(t, fabric, "foreign:1", 2, foreignID)
			fabric.Redirect("foreign:2", "foreign:1")
			router := startRouter(t, fabric, "foreign:1", "foreign:2", "own:1")
			router.PinDeployment("own")
			requireCluster(t, router, 0)
			_, err := CallLeader(t.Context(), router, protocol.MethodLookup, &protocol.LookupRequest{})
			require.ErrorContains(t, err, expectedError)
		})
	}
}

func TestRouterWithADeploymentIDTakesItsOwnCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startDeployedCoordinator(t, fabric, "own:1", 1, "own")
		startDeployedCoordinator(t, fabric, "foreign:1", 2, "other")
		startDeployedCoordinator(t, fabric, "without-manifest:1", 3, "")
		fabric.Redirect("alias:1", "own:1")
		for _, test := range []struct {
			addresses            []string
			pinnedID, expectedID protocol.ClusterID
		}{
			{[]string{"own:1", "alias:1", "silent:1"}, 0, 1},
			{[]string{"foreign:1", "own:1"}, 0, 1},
			{[]string{"without-manifest:1"}, 0, 3},
			{[]string{"foreign:1"}, 2, 2},
		} {
			router := startRouter(t, fabric, test.addresses...)
			router.PinDeployment("own")
			router.PinCluster(test.pinnedID)
			requireCluster(t, router, test.expectedID)
		}
	})
}

func startDeployedCoordinator(
	t *testing.T, fabric *rpctest.Fabric, address string, clusterID protocol.ClusterID, deploymentID string,
) {
	member := startSoleCoordinator(t, fabric, address)
	member.setCluster(clusterID, 1, 3, 3)
	member.view.Load().DeploymentId = deploymentID
}

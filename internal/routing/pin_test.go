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

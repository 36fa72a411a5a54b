package routing

import (
	"testing"
	"testing/synctest"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestNewRouterTakesNoForeignClusterAtMostOfItsAddresses(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "A client whose configuration has no ID can join another cluster that has the same secret",
		Failure: "answered by cluster 2",
	})
	synctest.Test(t, func(t *testing.T) {
		fabric := rpctest.NewFabric()
		startSoleCoordinator(t, fabric, "foreign:1").setCluster(2, 99, 3, 3)
		fabric.Redirect("foreign:2", "foreign:1")
		requireCluster(t, startRouter(t, fabric, "foreign:1", "foreign:2", "silent:1"), 0)
	})
}

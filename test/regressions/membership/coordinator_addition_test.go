package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestAdditionOfACoordinatorThatThenStopsDoesNotDenyItsEffect(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.AddCoordinator()
		f.Cluster.Fabric.Block(f.Cluster.Volumes[0].Name, node.Name)
		time.AfterFunc(10*time.Second, node.Kill)
		err := f.Admin.AddCoordinator(t.Context(), node.Address, harness.IgnoreProgress)
		require.ErrorContains(t, err, "was added")
		require.NotEqual(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err), "this code promises that nothing was added")
	})
}

func TestAdditionThatLosesTheMajorityDuringTheCatchUpDoesNotDenyItsEffect(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		leader, followers := f.SplitCoordinators()
		node := f.Cluster.AddCoordinator()
		for _, member := range append(followers, leader) {
			f.Cluster.Fabric.BlockDials(node.Name, member.Name)
		}
		time.AfterFunc(10*time.Second, func() { harness.KillNodes(followers) })
		err := f.Admin.AddCoordinator(t.Context(), node.Address, harness.IgnoreProgress)
		require.Error(t, err)
		require.NotEqual(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err), "this code promises that nothing was added")
	})
}

package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestAdditionOfACoordinatorThatThenStopsDoesNotDenyItsEffect(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		node := f.cluster.AddCoordinator()
		f.cluster.Fabric.Block(f.cluster.Volumes[0].Name, node.Name)
		time.AfterFunc(10*time.Second, node.Kill)
		err := f.admin.AddCoordinator(t.Context(), node.Address, ignoreProgress)
		require.ErrorContains(t, err, "was added")
		require.NotEqual(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err), "this code promises that nothing was added")
	})
}

func TestAdditionThatLosesTheMajorityDuringTheCatchUpDoesNotDenyItsEffect(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		leader, followers := f.splitCoordinators()
		node := f.cluster.AddCoordinator()
		for _, member := range append(followers, leader) {
			f.cluster.Fabric.BlockDials(node.Name, member.Name)
		}
		time.AfterFunc(10*time.Second, func() { killNodes(followers) })
		err := f.admin.AddCoordinator(t.Context(), node.Address, ignoreProgress)
		require.Error(t, err)
		require.NotEqual(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err), "this code promises that nothing was added")
	})
}

package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
)

// A leader that was paused during a restore enrolls after a read that has shown no fence, as this one does.
func TestRenewalOfRegistersKeepsFence(t *testing.T) {
	const restoredClusterID = 7
	runWithCluster(t, 3, 5, func(t *testing.T, c *cluster) {
		leader, address := c.waitForLeader(), c.witnesses[0].name
		peer := c.newRPCClient().GetPeer(address)
		isFenced := func() bool {
			register, err := consensuspb.MethodUpdateWitness.Call(t.Context(), peer, &consensuspb.WitnessRegister{})
			require.NoError(t, err)
			return register.ClusterId == restoredClusterID
		}
		_, err := consensuspb.MethodEnrollWitness.Call(t.Context(), peer,
			&consensuspb.EnrollWitnessRequest{ClusterId: restoredClusterID})
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		require.True(t, isFenced())

		require.NoError(t, leader.getNode().EnrollFencedVolumes(t.Context(), []string{address}))
		require.False(t, isFenced())
	})
}

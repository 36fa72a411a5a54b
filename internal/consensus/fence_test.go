package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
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

// The silent witness stands for a pause of the leader between its read of the witnesses and its enrollment.
func TestEnrollmentOfFencedVolumeKeepsALaterFence(t *testing.T) {
	const firstClusterID = 7
	for name, laterClusterID := range map[string]protocol.ClusterID{"same restore": firstClusterID, "later restore": 8} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 3, 5, func(t *testing.T, c *cluster) {
				leader, address := c.waitForLeader(), c.witnesses[0].name
				peer := c.newRPCClient().GetPeer(address)
				enrollRegister := func(clusterID protocol.ClusterID) {
					_, err := consensuspb.MethodEnrollWitness.Call(t.Context(), peer,
						&consensuspb.EnrollWitnessRequest{ClusterId: clusterID})
					require.NoError(t, err)
				}
				enrollRegister(firstClusterID)
				c.fabric.Isolate(c.witnesses[1].name)
				result := make(chan error, 1)
				go func() { result <- leader.getNode().EnrollFencedVolumes(t.Context(), []string{address}) }()
				time.Sleep(quorum.QueryTimeout / 2)
				enrollRegister(laterClusterID)
				require.NoError(t, <-result)

				register, err := consensuspb.MethodUpdateWitness.Call(t.Context(), peer, &consensuspb.WitnessRegister{})
				require.NoError(t, err)
				require.Equal(t, laterClusterID, register.ClusterId)
			})
		})
	}
}

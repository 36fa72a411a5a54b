package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

func TestVolumeGrantsLeaseOnlyToItsClusterAndUntilTheFence(t *testing.T) {
	const restoredClusterID = testClusterID + 1
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		requestLease := func(clusterID protocol.ClusterID, volumeID protocol.VolumeID) error {
			_, err := protocol.MethodGrantLease.Call(t.Context(), v.peer,
				&protocol.LeaseRequest{ClusterId: clusterID, VolumeId: volumeID})
			return err
		}
		require.NoError(t, requestLease(testClusterID, v.id))
		requireCode(t, protocol.Code_WRONG_CLUSTER, requestLease(restoredClusterID, v.id))
		requireCode(t, protocol.Code_WRONG_VOLUME, requestLease(testClusterID, v.id+1))

		coordinator.withState(func(state *coordinatorState) { state.clusterID = restoredClusterID })
		time.Sleep(5 * time.Second)
		require.NoError(t, requestLease(testClusterID, v.id))
		_, err := consensuspb.MethodEnrollWitness.Call(t.Context(), v.peer,
			&consensuspb.EnrollWitnessRequest{ClusterId: restoredClusterID})
		require.NoError(t, err)
		require.ErrorContains(t, requestLease(testClusterID, v.id), "fenced")
	})
}

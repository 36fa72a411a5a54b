package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

func TestFencedVolumeVotesOnlyAfterItsClusterEnrollsItAgain(t *testing.T) {
	const restoredClusterID = testClusterID + 1
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		coordinator.withState(func(state *coordinatorState) { state.clusterID = restoredClusterID })
		time.Sleep(5 * time.Second)
		_, err := consensuspb.MethodEnrollWitness.Call(t.Context(), v.peer,
			&consensuspb.EnrollWitnessRequest{ClusterId: restoredClusterID})
		require.NoError(t, err)
		time.Sleep(time.Minute)

		coordinator.withState(func(state *coordinatorState) { state.clusterID = testClusterID })
		for range 3 {
			requireCode(t, protocol.Code_UNAVAILABLE, v.tryStage(1))
			_, err = protocol.MethodPollVotes.Call(t.Context(), v.peer,
				&protocol.PollVotesRequest{ClusterId: testClusterID, VolumeId: 1})
			requireCode(t, protocol.Code_UNAVAILABLE, err)
			time.Sleep(time.Minute)
		}
		require.True(t, coordinator.getLastHeartbeat().IsFenced)
		register, err := consensuspb.MethodUpdateWitness.Call(t.Context(), v.peer, &consensuspb.WitnessRegister{})
		require.NoError(t, err)
		_, err = consensuspb.MethodEnrollWitness.Call(t.Context(), v.peer,
			&consensuspb.EnrollWitnessRequest{ClusterId: testClusterID, ExpectedNonce: register.EnrollmentNonce})
		require.NoError(t, err)
		v.mustStage(1)
	})
}

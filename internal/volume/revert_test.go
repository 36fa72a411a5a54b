package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// A process cannot be reverted in a test, so the coordinator reports what it would have seen before the revert.
func TestRunningVolumeThatWasRevertedRequestsAnAudit(t *testing.T) {
	for name, getProgress := range map[string]func(*protocol.Vote) *protocol.HeartbeatResponse{
		"later vote": func(vote *protocol.Vote) *protocol.HeartbeatResponse {
			return &protocol.HeartbeatResponse{RequiredEpoch: vote.Epoch, RequiredLogPosition: vote.LogPosition + 1}
		},
		"later heartbeat": func(*protocol.Vote) *protocol.HeartbeatResponse {
			return &protocol.HeartbeatResponse{HighestSequence: 1000}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithVolume(t, func(t *testing.T, c *fakeCoordinator, v *testVolume) {
				vote := v.mustStage(1)
				c.setHeartbeatAdditions(&protocol.HeartbeatResponse{
					RequiredEpoch: vote.Epoch, RequiredLogPosition: vote.LogPosition,
					HighestSequence: c.getLastHeartbeat().Sequence,
				})
				time.Sleep(time.Minute)
				require.Equal(t, vote.Epoch, c.getLastHeartbeat().Epoch)

				c.setHeartbeatAdditions(getProgress(vote))
				time.Sleep(2 * protocol.HeartbeatInterval)
				c.withState(func(state *coordinatorState) { require.True(t, state.lastRegistration.RequestsAudit) })
				require.ErrorContains(t, v.tryStage(2), "is being audited")
			})
		})
	}
}

func TestVolumeRegistersAgainWithALeaderThatHasALowerEpoch(t *testing.T) {
	runWithVolume(t, func(t *testing.T, c *fakeCoordinator, v *testVolume) {
		v = c.startVolume(1, v.losePower())
		c.withState(func(state *coordinatorState) { state.lastRegistration = nil })
		c.updateVolumes(func(logged *protocol.Volume) { logged.Epoch-- })
		time.Sleep(2 * protocol.HeartbeatInterval)
		c.withState(func(state *coordinatorState) {
			require.EqualValues(t, 2, state.lastRegistration.GetStoredEpoch())
		})
		v.mustStage(1)
	})
}

// A vote after the registration has read the log position could commit, and make the disk look older than it is.
func TestVolumeDoesNotVoteDuringItsRegistration(t *testing.T) {
	runWithVolume(t, func(t *testing.T, c *fakeCoordinator, v *testVolume) {
		v.mustStage(1)
		v.fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Sync {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		c.withState(func(state *coordinatorState) { state.refusesRegistrations = true })
		c.updateVolumes(func(logged *protocol.Volume) { logged.Epoch++ })
		require.ErrorContains(t, v.tryStage(2), "is registering", "a stage that began before the registration")
		require.ErrorContains(t, v.tryStage(3), "is registering")
		_, err := v.pollVotes(1)
		require.ErrorContains(t, err, "is registering")

		v.fs.SetInjector(nil)
		c.withState(func(state *coordinatorState) { state.refusesRegistrations = false })
		time.Sleep(time.Minute)
		require.EqualValues(t, 3, v.mustStage(3).Epoch)
	})
}

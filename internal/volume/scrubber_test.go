package volume_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestScrubberFindsDamageAndOrphans(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		for id := range protocol.TransactionID(3) {
			v.commitReplica(id + 1)
		}
		require.NoError(t, v.fs.FlipBit(firstSegmentPath, 70_000))
		coordinator.setResolution(2, protocol.Resolution_RESOLUTION_DEAD)
		time.Sleep(time.Minute)

		coordinator.withState(func(state *coordinatorState) {
			require.Equal(t, map[string]protocol.VolumeID{formatKey(1): 1}, state.damagedKeys)
		})
		require.Equal(t, []protocol.TransactionID{1, 2}, v.findDamaged(false, 1, 2, 3))
		votes, err := v.pollVotes(1)
		require.NoError(t, err)
		require.Empty(t, votes)
	})
}

func TestDeepCheckReadsPayload(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *fakeCoordinator, v *testVolume) {
		v.commitReplica(1)
		v.commitReplica(2)
		require.NoError(t, v.fs.FlipBit(firstSegmentPath, 0))
		require.Empty(t, v.findDamaged(false, 1, 2))
		require.Equal(t, []protocol.TransactionID{1}, v.findDamaged(true, 1, 2))
	})
}

func TestLostFooterCausesOneAuditAndKeepsServingReads(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		v.commitReplica(1)
		v.commitReplica(2)
		require.NoError(t, v.fs.FlipBit(firstSegmentPath, payloadBytes+20))
		time.Sleep(time.Minute)
		coordinator.withState(func(state *coordinatorState) { require.True(t, state.lastRegistration.RequestsAudit) })
		require.Equal(t, []protocol.TransactionID{1}, v.findDamaged(false, 1, 2))
		require.NoError(t, v.tryRead(2))

		coordinator.updateVolumes(finishAudit)
		time.Sleep(5 * time.Minute)
		require.EqualValues(t, 2, v.mustStage(3).Epoch)
	})
}

func TestDeadReplicaWithALostFooterIsRemovedOnlyAfterTheAudit(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		v.commitReplica(1)
		require.NoError(t, v.fs.FlipBit(firstSegmentPath, payloadBytes+20))
		coordinator.setResolution(1, protocol.Resolution_RESOLUTION_DEAD)
		time.Sleep(5 * time.Minute)
		_, err := v.fs.Stat(firstSegmentPath)
		require.NoError(t, err)

		coordinator.updateVolumes(finishAudit)
		time.Sleep(5 * time.Minute)
		_, err = v.fs.Stat(firstSegmentPath)
		require.ErrorIs(t, err, os.ErrNotExist)
	})
}

func TestScrubberIsRateLimitedAndResumesAfterRestart(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		for id := range protocol.TransactionID(600) {
			v.commitReplica(id + 1)
		}
		time.Sleep(80 * time.Second)
		fs := v.losePower()
		coordinator.withState(func(state *coordinatorState) {
			require.InDelta(t, 400, len(state.resolvedIDs), 100)
			state.resolvedIDs = nil
		})
		coordinator.startVolume(1, fs)
		time.Sleep(5 * time.Second)
		coordinator.withState(func(state *coordinatorState) { require.Greater(t, state.resolvedIDs[0], uint64(250)) })
	})
}

package volume_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestAuditedVolumeFreesOrphansBeforeTheScrubberAlsoAfterARestart(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		const orphanID = 48 << 20 / payloadBytes // The scrubber needs over 4 s to reach it.
		for id := protocol.TransactionID(1); id <= orphanID; id++ {
			v.commitReplica(id)
		}
		require.NoError(t, v.deleteReplicas(v.newStageRequest(1).ClusterId, 1)) // It makes the publications durable.
		coordinator.updateVolumes(func(logged *protocol.Volume) { logged.NeedsAudit = true })
		v = coordinator.startVolume(1, v.losePower())
		fs := v.losePower()
		coordinator.updateVolumes(finishAudit)
		coordinator.setResolution(orphanID, protocol.Resolution_RESOLUTION_DEAD)

		deadline := time.Now().Add(4 * time.Second)
		v = coordinator.startVolume(1, fs)
		time.Sleep(time.Until(deadline))
		require.Equal(t, []protocol.TransactionID{orphanID}, v.findDamaged(false, orphanID-1, orphanID))
	})
}

func TestOnlyAGapInTheDeletionQueuesCausesASweep(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		causesSweep := func(start, end uint64) bool {
			_, err := protocol.MethodDeleteReplicas.Call(t.Context(), v.peer, &protocol.DeleteReplicasRequest{
				ClusterId: testClusterID, VolumeId: v.id,
				QueueRanges: []*protocol.QueueRange{{End: 100}, {Start: start, End: end}},
			})
			require.NoError(t, err)
			_, err = v.fs.Crash(nil).Stat(dataDirectory + "/sweep")
			return err == nil
		}
		require.False(t, causesSweep(0, 5))
		require.False(t, causesSweep(0, 3), "a delayed request")
		v = coordinator.startVolume(1, v.losePower())
		require.False(t, causesSweep(5, 6), "the next request after a restart")
		require.True(t, causesSweep(7, 7))

		time.Sleep(5 * time.Second)
		require.False(t, causesSweep(7, 8), "the next request after the sweep")
		fs := v.losePower()
		require.NoError(t, fs.FlipBit(dataDirectory+"/deletions", 20))
		v = coordinator.startVolume(1, fs)
		require.True(t, causesSweep(8, 8), "the progress is corrupt")
	})
}

func TestSweepSkipsRetainedReplicas(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		const lastRetainedID protocol.TransactionID = 48 << 20 / payloadBytes // The scrubber needs over 4 s to reach it.
		for id := protocol.TransactionID(1); id <= lastRetainedID+1; id++ {
			v.commitReplica(id)
		}
		require.NoError(t, v.stop())
		require.NoError(t, disk.WriteStateFile(v.fs, dataDirectory+"/retention", 1,
			binary.LittleEndian.AppendUint64(nil, uint64(lastRetainedID))))
		coordinator.updateVolumes(func(logged *protocol.Volume) { logged.NeedsAudit = true })
		coordinator.withState(func(state *coordinatorState) { state.resolvedIDs = nil })

		deadline := time.Now().Add(4 * time.Second)
		coordinator.startVolume(1, v.fs)
		time.Sleep(time.Until(deadline))
		coordinator.withState(func(state *coordinatorState) {
			require.Contains(t, state.resolvedIDs, lastRetainedID+1)
			require.NotContains(t, state.resolvedIDs, lastRetainedID)
		})
	})
}

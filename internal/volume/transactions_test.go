package volume_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// runWithVolume runs test on a fake clock, with one registered volume.
func runWithVolume(t *testing.T, test func(*testing.T, *fakeCoordinator, *testVolume)) {
	synctest.Test(t, func(t *testing.T) {
		coordinator := startCoordinator(t)
		test(t, coordinator, coordinator.startVolume(1, disktest.New()))
	})
}

func TestDecisionsSettleStagedReplicas(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		v.mustStage(1)
		v.mustStage(2)
		require.NoError(t, v.tryRead(1), "a staged replica is readable (R9)")
		v.requireReplicaCounts(2, 0)

		coordinator.setResolution(2, protocol.Resolution_RESOLUTION_DEAD)
		v.publishReplica(1)
		v.requireReplicaCounts(1, 1)
		time.Sleep(20 * time.Second)
		v.requireReplicaCounts(0, 1)
		requireCode(t, protocol.Code_REPLICA_NOT_FOUND, v.tryRead(2))

		require.NoError(t, v.deleteReplicas(testClusterID, 1))
		requireCode(t, protocol.Code_REPLICA_NOT_FOUND, coordinator.startVolume(1, v.losePower()).tryRead(1))
	})
}

func TestStageIsIdempotent(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *fakeCoordinator, v *testVolume) {
		require.Equal(t, v.mustStage(1).String(), v.mustStage(1).String())
		conflicting := v.newStageRequest(2)
		conflicting.TransactionId = 1
		_, err := v.sendStage(conflicting, newPayload(2))
		requireCode(t, protocol.Code_INVALID_ARGUMENT, err)
		require.NoError(t, v.tryRead(1))
		v.requireReplicaCounts(1, 0)
	})
}

func TestVoteOutlivesPowerLossAndTime(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		original := v.mustStage(1)
		v = coordinator.startVolume(1, v.losePower())
		time.Sleep(10 * time.Minute)
		votes, err := v.pollVotes(1, 2)
		require.NoError(t, err)
		require.Len(t, votes, 1)
		require.Equal(t, original.Epoch+1, votes[1].Epoch)
		require.Equal(t, original.Checksum, votes[1].Checksum)
	})
}

func TestLostAndEarlyDecisionsAreResolved(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		v.mustStage(10)
		coordinator.setResolution(10, protocol.Resolution_RESOLUTION_LIVE)
		time.Sleep(time.Minute)
		v.requireReplicaCounts(0, 1)

		allocatedBytes := v.fs.GetAllocatedBytes()
		coordinator.setResolution(2, protocol.Resolution_RESOLUTION_DEAD)
		v.mustStage(2)
		time.Sleep(20 * time.Second)
		v.requireReplicaCounts(0, 1)
		require.Equal(t, allocatedBytes, v.fs.GetAllocatedBytes())
	})
}

func TestOtherClusterRemovesNothing(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		v.commitReplica(1)
		v.mustStage(2)
		coordinator.withState(func(state *coordinatorState) { state.resolveClusterID++ })
		coordinator.setResolution(1, protocol.Resolution_RESOLUTION_DEAD)
		coordinator.setResolution(2, protocol.Resolution_RESOLUTION_DEAD)
		requireCode(t, protocol.Code_WRONG_CLUSTER, v.deleteReplicas(testClusterID+1, 1, 2))
		v.id++
		requireCode(t, protocol.Code_WRONG_VOLUME, v.deleteReplicas(testClusterID, 1, 2))
		requireCode(t, protocol.Code_WRONG_VOLUME, v.tryStage(3))
		time.Sleep(5 * time.Minute)
		v.requireReplicaCounts(1, 1)
	})
}

func TestCopySkipsUnusableSources(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, destination *testVolume) {
		request := &protocol.CopyRequest{Stage: destination.newStageRequest(1), Size: payloadBytes}
		for id := protocol.VolumeID(2); id <= 4; id++ {
			source := coordinator.startVolume(id, disktest.New())
			source.mustStage(1)
			request.Sources = append(request.Sources, &protocol.CopySource{
				Address: source.config.ListenAddress, Replica: &protocol.Replica{VolumeId: id, TransactionId: 1},
			})
			if id == 3 {
				require.NoError(t, source.fs.FlipBit(firstSegmentPath, 70_000))
			}
		}
		coordinator.fabric.Isolate("volume-2")
		sources := request.Sources

		request.Sources = sources[:2]
		_, err := protocol.MethodCopy.Call(t.Context(), destination.peer, request)
		requireCode(t, protocol.Code_UNAVAILABLE, err)
		destination.requireReplicaCounts(0, 0)

		request.Sources = sources
		vote, err := protocol.MethodCopy.Call(t.Context(), destination.peer, request)
		require.NoError(t, err)
		require.Equal(t, request.Stage.Checksum, vote.Checksum)
		require.NoError(t, coordinator.startVolume(1, destination.losePower()).tryRead(1))
		coordinator.withState(func(state *coordinatorState) {
			require.EqualValues(t, 3,
				state.damagedKeys[formatKey(1)])
		})
	})
}

func TestVolumeStopsWhileARepeatedCopyWaitsForAReadWorker(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, destination *testVolume) {
		source := coordinator.startVolume(2, disktest.New())
		source.mustStage(1)
		destination.mustStage(1)
		destination.fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Read {
				time.Sleep(time.Second)
			}
			return nil
		})
		for range 1000 { // Without BlockCount, most reads would wait for reply space instead of a worker.
			require.NoError(t, protocol.MethodRead.Send(destination.peer,
				&protocol.ReadRequest{ClusterId: testClusterID, VolumeId: 1, TransactionId: 1, BlockCount: 1}, nil))
		}
		time.Sleep(100 * time.Millisecond)
		// The deadline must precede the end of a read, or the two race.
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := protocol.MethodCopy.Call(ctx, destination.peer, &protocol.CopyRequest{
			Stage: destination.newStageRequest(1), Size: payloadBytes,
			Sources: []*protocol.CopySource{{
				Address: source.config.ListenAddress, Replica: &protocol.Replica{VolumeId: 2, TransactionId: 1},
			}},
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		results := make(chan error, 1)
		go func() { results <- destination.stop() }()
		time.Sleep(time.Minute)
		require.Len(t, results, 1, "Run has not returned")
		require.NoError(t, <-results)
	})
}

func TestListReplicasPagesInOrder(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *fakeCoordinator, v *testVolume) {
		for _, id := range []protocol.TransactionID{2, 5, 1, 4, 3} {
			v.mustStage(id)
		}
		require.NoError(t, v.fs.FlipBit(firstSegmentPath, payloadBytes))
		var ids []protocol.TransactionID
		for request := (&protocol.ListReplicasRequest{ClusterId: testClusterID, VolumeId: 1, Limit: 1}); ; {
			response, err := protocol.MethodListReplicas.Call(t.Context(), v.peer, request)
			require.NoError(t, err)
			if len(response.TransactionIds) == 0 {
				break
			}
			require.Len(t, response.TransactionIds, 1)
			ids, request.StartAfterTransactionId = append(ids, response.TransactionIds[0]), response.TransactionIds[0]
		}
		require.Equal(t, []protocol.TransactionID{1, 2, 3, 4, 5}, ids)

		response, err := protocol.MethodReadOwners.Call(t.Context(), v.peer,
			&protocol.ReadOwnersRequest{ClusterId: testClusterID, VolumeId: 1, TransactionIds: ids})
		require.NoError(t, err)
		var keys []string
		for _, replica := range response.Replicas {
			keys = append(keys, replica.Owner.Key)
		}
		require.Equal(t, []string{"key-1", "key-3", "key-4", "key-5"}, keys)
	})
}

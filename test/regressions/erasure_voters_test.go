package regressions

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

const shortDeletionGrace = time.Second

// deleteAndCountKeptBytes deletes keys, and returns the bytes that the volumes hold long after the grace period.
func (f *fixture) deleteAndCountKeptBytes(keys []string) uint64 {
	for _, key := range keys {
		require.NoError(f.t, f.store.Delete(f.t.Context(), bucket, key, nil))
	}
	time.Sleep(time.Minute)
	return f.getReport().Usage.LiveBytes
}

func TestUnverifiedVoterConfirmsNoErasure(t *testing.T) {
	var secondStore atomic.Pointer[metadata.Store]
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		if config.DeletionGrace = shortDeletionGrace; config.DataDirectory == "/coordinator-2" {
			config.InspectStore = secondStore.Store
		}
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 10, 1000)
		require.NoError(t, f.admin.TransferLeadership(t.Context(), f.cluster.CoordinatorAddresses[0]))
		// The third voter cannot verify the second one's new store, but still takes part in the volumes' majority.
		f.cluster.Fabric.Block("coordinator-2", "coordinator-3")
		f.cluster.Fabric.Block("coordinator-3", "coordinator-2")
		require.NoError(t, secondStore.Load().Invalidate(errors.New("injected damage")))
		time.Sleep(time.Minute)
		require.EqualValues(t, 5*protocol.ReplicaCount*1000, f.deleteAndCountKeptBytes(keys[:5]))

		f.cluster.Coordinators[2].Kill()
		require.EqualValues(t, 5*protocol.ReplicaCount*1000, f.deleteAndCountKeptBytes(keys[5:]))
		f.cluster.Fabric.Heal()
		f.cluster.Coordinators[2].Start()
		require.Zero(t, f.deleteAndCountKeptBytes(nil))
	})
}

func TestErasureFollowsAChangeOfVoters(t *testing.T) {
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.DeletionGrace = shortDeletionGrace
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		keys := f.putKeys("photo/", 10, 1000)
		f.waitUntilHealthy()
		for index, node := range f.cluster.Coordinators[1:] {
			if index > 0 {
				require.Equal(t, []string{"the cluster has only 2 voting coordinators, so the failure of one stops it"},
					f.getReport().Problems)
			}
			require.NoError(t, f.admin.RemoveCoordinator(t.Context(), node.Address))
			node.Kill()
			remainingCount := len(keys) - 5
			require.EqualValues(t, remainingCount*protocol.ReplicaCount*1000,
				f.deleteAndCountKeptBytes(keys[remainingCount:]))
			keys = keys[:remainingCount]
		}
	})
}

func TestCoordinatorTellsARevertedVolumeHowFarItHasBeen(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		f.putKeys("photo/", 10, 1000)
		time.Sleep(20 * protocol.HeartbeatInterval)
		status, err := f.admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		logged := status.Volumes[0].Volume
		heartbeat := &protocol.Heartbeat{
			ClusterId: status.ClusterId, VolumeId: logged.VolumeId, Epoch: logged.Epoch, Sequence: 1,
			SupportedVersion: protocol.SupportedClusterVersion,
		}
		for range 2 {
			response, err := protocol.MethodHeartbeat.Call(t.Context(),
				f.admin.RPC.GetPeer(status.LeaderAddress), heartbeat)
			require.NoError(t, err)
			require.GreaterOrEqual(t, response.HighestSequence, uint64(20))
			require.Equal(t, heartbeat.Epoch, response.RequiredEpoch)
			require.GreaterOrEqual(t, response.RequiredLogPosition, uint64(10))
		}
	})
}

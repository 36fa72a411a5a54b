package erasure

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestUnverifiedVoterConfirmsNoErasure(t *testing.T) {
	var secondStore atomic.Pointer[metadata.Store]
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		if config.DeletionGrace = harness.ShortDeletionGrace; config.DataDirectory == "/coordinator-2" {
			config.InspectStore = secondStore.Store
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 10, 1000)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), f.Cluster.CoordinatorAddresses[0]))
		// The third voter cannot verify the second one's new store, but still takes part in the volumes' majority.
		f.Cluster.Fabric.Block("coordinator-2", "coordinator-3")
		f.Cluster.Fabric.Block("coordinator-3", "coordinator-2")
		require.NoError(t, secondStore.Load().Invalidate(errors.New("injected damage")))
		time.Sleep(time.Minute)
		require.EqualValues(t, 5*protocol.ReplicaCount*1000, f.DeleteAndCountKeptBytes(keys[:5]))

		f.Cluster.Coordinators[2].Kill()
		require.EqualValues(t, 5*protocol.ReplicaCount*1000, f.DeleteAndCountKeptBytes(keys[5:]))
		f.Cluster.Fabric.Heal()
		f.Cluster.Coordinators[2].Start()
		require.Zero(t, f.DeleteAndCountKeptBytes(nil))
	})
}

func TestErasureFollowsAChangeOfVoters(t *testing.T) {
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		config.DeletionGrace = harness.ShortDeletionGrace
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 10, 1000)
		f.WaitUntilHealthy()
		for index, node := range f.Cluster.Coordinators[1:] {
			if index > 0 {
				require.Equal(t, []string{"the cluster has only 2 voting coordinators, so the failure of one stops it"},
					f.GetReport().Problems)
			}
			require.NoError(t, f.Admin.RemoveCoordinator(t.Context(), node.Address))
			node.Kill()
			remainingCount := len(keys) - 5
			require.EqualValues(t, remainingCount*protocol.ReplicaCount*1000,
				f.DeleteAndCountKeptBytes(keys[remainingCount:]))
			keys = keys[:remainingCount]
		}
	})
}

func TestCoordinatorTellsARevertedVolumeHowFarItHasBeen(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 10, 1000)
		time.Sleep(20 * protocol.HeartbeatInterval)
		status, err := f.Admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		logged := status.Volumes[0].Volume
		heartbeat := &protocol.Heartbeat{
			ClusterId: status.ClusterId, VolumeId: logged.VolumeId, Epoch: logged.Epoch, Sequence: 1,
			SupportedVersion: protocol.SupportedClusterVersion,
		}
		for range 2 {
			response, err := protocol.MethodHeartbeat.Call(t.Context(),
				f.Admin.RPC.GetPeer(status.LeaderAddress), heartbeat)
			require.NoError(t, err)
			require.GreaterOrEqual(t, response.HighestSequence, uint64(20))
			require.Equal(t, heartbeat.Epoch, response.RequiredEpoch)
			require.GreaterOrEqual(t, response.RequiredLogPosition, uint64(10))
		}
	})
}

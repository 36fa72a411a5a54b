package regressions

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// Every node still answers the operator, and the leader has not yet noticed that it has no majority.
func TestStatusIsUnhealthyAsSoonAsGetsFail(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.admin.WaitUntilHealthy(t.Context(), ignoreProgress))
		for _, node := range f.cluster.Coordinators {
			for _, other := range f.cluster.Coordinators {
				if node != other {
					f.cluster.Fabric.Block(node.Name, other.Name)
				}
			}
		}
		require.ErrorContains(t, f.getReport().GetError(), "gets fail")
	})
}

func TestStatusIsUnhealthyWhileStagedReplicaIsOverdue(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		status, err := f.admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		// No coordinator decides a transaction of a later term.
		volume, payload := status.Volumes[0].Volume, []byte("payload")
		peer := f.admin.RPC.GetPeer(volume.Address)
		_, _, err = protocol.MethodStage.CallWithPayload(t.Context(), peer, &protocol.StageRequest{
			ClusterId: status.ClusterId, VolumeId: volume.VolumeId,
			TransactionId: protocol.NewTransactionID(status.Term+1, 1),
			Owner:         &protocol.Owner{Bucket: bucket, Key: "key"}, Checksum: protocol.ComputeChunkChecksum(payload),
		}, buffer.Wrap(payload))
		require.NoError(t, err)

		time.Sleep(protocol.StagedReplicaDeadline - time.Minute)
		require.NoError(t, f.getReport().GetError())
		time.Sleep(2 * time.Minute)
		require.ErrorContains(t, f.getReport().GetError(), "staged")
	})
}

func TestStatusWarnsOfSingleCoordinator(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
		require.Contains(t, strings.Join(f.getReport().Warnings, "\n"), "only 1 voting coordinator")
	})
}

func TestStatusIsUnhealthyWhileErasuresAreUnconfirmed(t *testing.T) {
	config := clustertest.Config{
		VolumeCount: 3, ConfigureCoordinator: func(config *coordinator.Config) { config.DeletionGrace = time.Second },
	}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		key := f.putKeys("photo/", 1, 100)[0]
		leader, err := f.cluster.FindLeader(t.Context())
		require.NoError(t, err)
		for _, node := range f.cluster.Coordinators {
			if node != leader {
				f.cluster.Fabric.Block(f.cluster.Volumes[0].Name, node.Name)
			}
		}
		require.NoError(t, f.store.Delete(t.Context(), bucket, key, nil))
		time.Sleep(3 * time.Minute)
		require.ErrorContains(t, f.getReport().GetError(), "confirms erasures")

		f.cluster.Fabric.Heal()
		time.Sleep(time.Minute)
		require.NoError(t, f.getReport().GetError())
	})
}

func TestClusterWithTwoVotersIsNotHealthy(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		f.waitUntilHealthy()
		require.NoError(t, f.admin.RemoveCoordinator(t.Context(), f.findFollower().Address))
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, f.getReport().GetError(), "only 2 voting coordinators")
	})
}

func TestClusterWithOneVoterIsNotHealthy(t *testing.T) {
	const failure = "the cluster is healthy, although its coordinator must not stop"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "`status` exits with 0 beside a sole coordinator", Failure: failure})
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		require.False(t, f.getReport().IsHealthy, failure)
	})
}

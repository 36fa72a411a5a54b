package operations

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// Every node still answers the operator, and the leader has not yet noticed that it has no majority.
func TestStatusIsUnhealthyAsSoonAsGetsFail(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		require.NoError(t, f.Admin.WaitUntilHealthy(t.Context(), harness.IgnoreProgress))
		for _, node := range f.Cluster.Coordinators {
			for _, other := range f.Cluster.Coordinators {
				if node != other {
					f.Cluster.Fabric.Block(node.Name, other.Name)
				}
			}
		}
		require.ErrorContains(t, f.GetReport().GetError(), "gets fail")
	})
}

func TestStatusIsUnhealthyWhileStagedReplicaIsOverdue(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		status, err := f.Admin.GetLeaderStatus(t.Context())
		require.NoError(t, err)
		// No coordinator decides a transaction of a later term.
		volume, payload := status.Volumes[0].Volume, []byte("payload")
		peer := f.Admin.RPC.GetPeer(volume.Address)
		_, _, err = protocol.MethodStage.CallWithPayload(t.Context(), peer, &protocol.StageRequest{
			ClusterId: status.ClusterId, VolumeId: volume.VolumeId,
			TransactionId: protocol.NewTransactionID(status.Term+1, 1),
			Owner:         &protocol.Owner{Bucket: harness.Bucket, Key: "key"}, Checksum: protocol.ComputeChunkChecksum(payload),
		}, buffer.Wrap(payload))
		require.NoError(t, err)

		time.Sleep(protocol.StagedReplicaDeadline - time.Minute)
		require.NoError(t, f.GetReport().GetError())
		time.Sleep(2 * time.Minute)
		require.ErrorContains(t, f.GetReport().GetError(), "staged")
	})
}

func TestStatusWarnsOfSingleCoordinator(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{CoordinatorCount: 1}, func(t *testing.T, f *harness.Fixture) {
		require.Contains(t, strings.Join(f.GetReport().Warnings, "\n"), "only 1 voting coordinator")
	})
}

func TestStatusIsUnhealthyWhileErasuresAreUnconfirmed(t *testing.T) {
	config := clustertest.Config{
		VolumeCount: 3, ConfigureCoordinator: func(config *coordinator.Config) { config.DeletionGrace = time.Second },
	}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 100)[0]
		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		for _, node := range f.Cluster.Coordinators {
			if node != leader {
				f.Cluster.Fabric.Block(f.Cluster.Volumes[0].Name, node.Name)
			}
		}
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		time.Sleep(3 * time.Minute)
		require.ErrorContains(t, f.GetReport().GetError(), "confirms erasures")

		f.Cluster.Fabric.Heal()
		time.Sleep(time.Minute)
		require.NoError(t, f.GetReport().GetError())
	})
}

func TestClusterWithTwoVotersIsNotHealthy(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		f.WaitUntilHealthy()
		require.NoError(t, f.Admin.RemoveCoordinator(t.Context(), f.FindFollower().Address))
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, f.GetReport().GetError(), "only 2 voting coordinators")
	})
}

func TestClusterWithOneVoterIsNotHealthy(t *testing.T) {
	const failure = "the cluster is healthy, although its coordinator must not stop"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "`status` exits with 0 beside a sole coordinator", Failure: failure})
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 4}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		require.False(t, f.GetReport().IsHealthy, failure)
	})
}

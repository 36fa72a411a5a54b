package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestReplicasOfUnreachableVolumeThatNeedsAuditAreCopied(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(4), func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[0]
		require.NoError(t, node.Stop())
		oldDisk := node.FS.(*disktest.FS).Clone()
		node.Start()
		time.Sleep(time.Minute)
		f.PutKeys("photo", 40, 100)
		require.NotZero(t, f.GetVolumeReport(node).ReplicaCount)
		node.Kill()
		node.FS = oldDisk
		f.Cluster.Fabric.Redirect(node.Address, "127.0.0.1:1")
		node.Start()
		time.Sleep(5 * time.Second)
		require.Equal(t, health.StateAuditing, f.GetVolumeReport(node).State)
		time.Sleep(2 * time.Minute)

		// The emptied volume no longer needs its audit.
		volume := f.GetVolumeReport(node)
		require.Equal(t, health.StateUnreachable, volume.State)
		require.Zero(t, volume.ReplicaCount)
	})
}

func TestReplicasOfReachableVolumeInLongAuditAreNotCopied(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureEarlyLoss(4), func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[0]
		f.PutKeys("photo", 40, 100)
		replicaCount := f.GetVolumeReport(node).ReplicaCount
		require.NotZero(t, replicaCount)
		require.NoError(t, node.Stop())
		require.NoError(t, node.FS.RemoveAll(node.DataDirectory+"/chunks/index"))
		probeCount := stallAudit(f, node)
		node.Start()
		time.Sleep(3 * time.Minute)

		require.Zero(t, f.GetReport().Repair.CopiedCount)
		require.NotZero(t, probeCount.Load())
		volume := f.GetVolumeReport(node)
		require.Equal(t, health.StateAuditing, volume.State)
		require.Equal(t, replicaCount, volume.ReplicaCount)
	})
}

// stallAudit puts a proxy before node that forwards the leader's probes, and answers no request of an audit.
func stallAudit(f *harness.Fixture, node *clustertest.Node) (probeCount *atomic.Int64) {
	const proxyAddress, nodeAlias = "127.0.0.1:2", "127.0.0.1:3"
	f.Cluster.Fabric.Redirect(node.Address, proxyAddress)
	f.Cluster.Fabric.Redirect(nodeAlias, node.Address)
	listener, err := f.Cluster.Fabric.NewHost("proxy").Listen(proxyAddress)
	require.NoError(f.T, err)
	server, probeCount := rpc.NewServer(slog.New(slog.DiscardHandler)), new(atomic.Int64)
	peer := f.Admin.RPC.GetPeer(nodeAlias).WithAlias()
	protocol.MethodPollVotes.Handle(server,
		func(ctx context.Context, request *protocol.PollVotesRequest) (*protocol.PollVotesResponse, error) {
			response, err := protocol.MethodPollVotes.Call(ctx, peer, request)
			if routing.IsNotReadyRefusal(err) {
				probeCount.Add(1)
			}
			return response, err
		})
	protocol.MethodCheckReplicas.Handle(server,
		func(ctx context.Context, _ *protocol.CheckReplicasRequest) (*protocol.CheckReplicasResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(f.T.Context(), listener) })
	f.T.Cleanup(serving.Wait)
	return probeCount
}

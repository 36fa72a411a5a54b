package regressions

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
)

func TestReplicasOfUnreachableVolumeThatNeedsAuditAreCopied(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(4), func(t *testing.T, f *fixture) {
		node := f.cluster.Volumes[0]
		require.NoError(t, node.Stop())
		oldDisk := node.FS.(*disktest.FS).Clone()
		node.Start()
		time.Sleep(time.Minute)
		f.putKeys("photo", 40, 100)
		require.NotZero(t, f.getVolumeReport(node).ReplicaCount)
		node.Kill()
		node.FS = oldDisk
		f.cluster.Fabric.Redirect(node.Address, "127.0.0.1:1")
		node.Start()
		time.Sleep(5 * time.Second)
		require.Equal(t, health.StateAuditing, f.getVolumeReport(node).State)
		time.Sleep(2 * time.Minute)

		// The emptied volume no longer needs its audit.
		volume := f.getVolumeReport(node)
		require.Equal(t, health.StateUnreachable, volume.State)
		require.Zero(t, volume.ReplicaCount)
	})
}

func TestReplicasOfReachableVolumeInLongAuditAreNotCopied(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(4), func(t *testing.T, f *fixture) {
		node := f.cluster.Volumes[0]
		f.putKeys("photo", 40, 100)
		replicaCount := f.getVolumeReport(node).ReplicaCount
		require.NotZero(t, replicaCount)
		require.NoError(t, node.Stop())
		require.NoError(t, node.FS.RemoveAll(node.DataDirectory+"/chunks/index"))
		probeCount := f.stallAudit(node)
		node.Start()
		time.Sleep(3 * time.Minute)

		require.Zero(t, f.getReport().Repair.CopiedCount)
		require.NotZero(t, probeCount.Load())
		volume := f.getVolumeReport(node)
		require.Equal(t, health.StateAuditing, volume.State)
		require.Equal(t, replicaCount, volume.ReplicaCount)
	})
}

// stallAudit puts a proxy before node that forwards the leader's probes, and answers no request of an audit.
func (f *fixture) stallAudit(node *clustertest.Node) (probeCount *atomic.Int64) {
	const proxyAddress, nodeAlias = "127.0.0.1:2", "127.0.0.1:3"
	f.cluster.Fabric.Redirect(node.Address, proxyAddress)
	f.cluster.Fabric.Redirect(nodeAlias, node.Address)
	listener, err := f.cluster.Fabric.NewHost("proxy").Listen(proxyAddress)
	require.NoError(f.t, err)
	server, probeCount := rpc.NewServer(slog.New(slog.DiscardHandler)), new(atomic.Int64)
	peer := f.admin.RPC.GetPeer(nodeAlias).WithAlias()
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
	serving.Go(func() { server.Serve(f.t.Context(), listener) })
	f.t.Cleanup(serving.Wait)
	return probeCount
}

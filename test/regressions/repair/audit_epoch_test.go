package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The process of an earlier epoch still has every replica, and answers at the address of its successor on an old disk.
func TestAuditIgnoresAnAnswerFromAnotherEpoch(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[0]
		getLoggedState := func() *protocol.Volume {
			status, err := f.Admin.GetLeaderStatus(t.Context())
			require.NoError(t, err)
			return status.Volumes[f.GetVolumeReport(node).ID-1].Volume
		}
		require.NoError(t, node.Stop())
		oldDisk := node.FS.(*disktest.FS).Crash(nil)
		node.FS = oldDisk.Crash(nil)
		node.Start()
		f.WaitUntilHealthy()
		keys, earlierEpoch := f.PutKeys("photo/", 10, 1000), getLoggedState().Epoch

		var answerCount atomic.Int64
		server := rpc.NewServer(slog.New(slog.DiscardHandler))
		server.SetIdentity(node.Address, nil)
		protocol.MethodCheckReplicas.Handle(server,
			func(context.Context, *protocol.CheckReplicasRequest) (*protocol.CheckReplicasResponse, error) {
				answerCount.Add(1)
				return &protocol.CheckReplicasResponse{Epoch: earlierEpoch}, nil
			})
		listener, err := f.Cluster.NewNetwork("earlier").Listen("earlier:1")
		require.NoError(t, err)
		ctx, stopServer := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(ctx, listener) })
		defer serving.Wait()
		defer stopServer()
		node.Kill()
		f.Cluster.Fabric.Redirect(node.Address, "earlier:1")
		node.FS = oldDisk
		node.Start()
		time.Sleep(time.Minute)
		require.NotZero(t, answerCount.Load())
		require.True(t, getLoggedState().NeedsAudit)

		f.Cluster.Fabric.Redirect(node.Address, node.Address)
		stopServer()
		f.WaitUntilHealthy()
		require.EqualValues(t, len(keys), f.GetReport().Repair.CopiedCount)
	})
}

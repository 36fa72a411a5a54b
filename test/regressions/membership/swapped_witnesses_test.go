package membership

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestCommitsResumeAfterWitnessesSwapAddressesWhileACoordinatorIsDown(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		_, followers := f.SplitCoordinators()
		followers[0].Kill()
		swapped := f.Cluster.Volumes[:2]
		harness.KillNodes(swapped)
		swapped[0].Address, swapped[1].Address = swapped[1].Address, swapped[0].Address
		// The leader renews its witnesses' registers before it learns of their new addresses.
		changeDials := func(change func(from, to string)) {
			for _, node := range swapped {
				for _, coordinator := range f.Cluster.Coordinators {
					change(node.Name, coordinator.Name)
				}
			}
		}
		changeDials(f.Cluster.Fabric.BlockDials)
		harness.StartNodes(swapped)
		time.Sleep(12 * time.Second)
		changeDials(f.Cluster.Fabric.UnblockDials)
		time.Sleep(time.Minute)
		_, err := f.Store.Put(t.Context(), harness.Bucket, "photo", strings.NewReader("photo"), nil)
		require.NoError(t, err)
	})
}

func TestClusterResumesAfterForeignVolumesHadItsWitnessesAddresses(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		keys, replaced := f.PutKeys("photo/", 1, 100), f.Cluster.Volumes[:2]
		harness.KillNodes(replaced)
		var stops []func()
		for _, node := range replaced {
			stops = append(stops, startForeignWitness(f, node))
		}
		time.Sleep(10 * time.Second)
		for _, stop := range stops {
			stop()
		}
		harness.StartNodes(replaced)
		time.Sleep(time.Minute)
		require.Zero(t, f.CountUnreadableKeys(keys), "the coordinators count as superseded")
	})
}

// startForeignWitness serves a register of another cluster at the address of node, which must be stopped.
func startForeignWitness(f *harness.Fixture, node *clustertest.Node) (stop func()) {
	register, err := witness.Open(disktest.New(), "/")
	require.NoError(f.T, err)
	register.DescribeVolume = func(reply *consensuspb.WitnessRegister) {
		reply.VolumeId, reply.MemberDiskHash = 1, protocol.HashDiskID([]byte("foreign disk of "+node.Name))
	}
	listener, err := f.Cluster.NewNetwork(node.Name).Listen(node.Address)
	require.NoError(f.T, err)
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	server.SetIdentity(node.Address, nil)
	register.Serve(server)
	ctx, cancel := context.WithCancel(f.T.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { assert.NoError(f.T, register.Run(ctx)) })
	tasks.Go(func() { server.Serve(ctx, listener) })
	foreign := witness.NewClient(f.Admin.RPC, func() protocol.ClusterID { return 1 })
	time.Sleep(time.Second)
	require.Len(f.T, foreign.Enroll(ctx, []string{node.Address}), 1)
	return func() {
		cancel()
		tasks.Wait()
	}
}

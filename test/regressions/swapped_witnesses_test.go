package regressions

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
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestCommitsResumeAfterWitnessesSwapAddressesWhileACoordinatorIsDown(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		_, followers := f.splitCoordinators()
		followers[0].Kill()
		swapped := f.cluster.Volumes[:2]
		killNodes(swapped)
		swapped[0].Address, swapped[1].Address = swapped[1].Address, swapped[0].Address
		// The leader renews its witnesses' registers before it learns of their new addresses.
		changeDials := func(change func(from, to string)) {
			for _, node := range swapped {
				for _, coordinator := range f.cluster.Coordinators {
					change(node.Name, coordinator.Name)
				}
			}
		}
		changeDials(f.cluster.Fabric.BlockDials)
		startNodes(swapped)
		time.Sleep(12 * time.Second)
		changeDials(f.cluster.Fabric.UnblockDials)
		time.Sleep(time.Minute)
		_, err := f.store.Put(t.Context(), bucket, "photo", strings.NewReader("photo"), nil)
		require.NoError(t, err)
	})
}

func TestClusterResumesAfterForeignVolumesHadItsWitnessesAddresses(t *testing.T) {
	const failure = "the coordinators count as superseded"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Another cluster's volumes at most witnesses' addresses stop the coordinators", Failure: failure,
	})
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keys, replaced := f.putKeys("photo/", 1, 100), f.cluster.Volumes[:2]
		killNodes(replaced)
		var stops []func()
		for _, node := range replaced {
			stops = append(stops, f.startForeignWitness(node))
		}
		time.Sleep(10 * time.Second)
		for _, stop := range stops {
			stop()
		}
		startNodes(replaced)
		time.Sleep(time.Minute)
		require.Zero(t, f.countUnreadableKeys(keys), failure)
	})
}

// startForeignWitness serves a register of another cluster at the address of node, which must be stopped.
func (f *fixture) startForeignWitness(node *clustertest.Node) (stop func()) {
	register, err := witness.Open(disktest.New(), "/")
	require.NoError(f.t, err)
	listener, err := f.cluster.NewNetwork(node.Name).Listen(node.Address)
	require.NoError(f.t, err)
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	server.SetIdentity(node.Address, nil)
	register.Serve(server)
	ctx, cancel := context.WithCancel(f.t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { assert.NoError(f.t, register.Run(ctx)) })
	tasks.Go(func() { server.Serve(ctx, listener) })
	foreign := witness.NewClient(f.admin.RPC, func() protocol.ClusterID { return 1 })
	time.Sleep(time.Second)
	require.Len(f.t, foreign.Enroll(ctx, []string{node.Address}), 1)
	return func() {
		cancel()
		tasks.Wait()
	}
}

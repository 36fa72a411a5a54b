package repair

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestDrainAvoidsASlowDestination(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 5}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeysOnFirstVolumes(24, 4<<20)
		drained, slow := f.Cluster.Volumes[0], f.Cluster.Volumes[3]
		time.Sleep(2 * time.Minute)
		f.Cluster.Fabric.SetImpairment(slow.Name, rpctest.Impairment{BytesPerSecond: 500_000})
		require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(drained).ID, true))
		time.Sleep(2 * protocol.CopyTimeout)
		require.Zero(t, f.GetVolumeReport(drained).ReplicaCount)
	})
}

func TestDrainAvoidsASecondSlowDestination(t *testing.T) {
	const failure = "copies wait for the second slow destination"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "A second slow volume can delay repair", Failure: failure, IsRace: true})
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 6}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeysOnFirstVolumes(36, 4<<20)
		nodes, impairment := f.Cluster.Volumes, rpctest.Impairment{BytesPerSecond: 500_000}
		time.Sleep(2 * time.Minute)
		f.Cluster.Fabric.SetImpairment(nodes[3].Name, impairment)
		require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(nodes[0]).ID, true))
		// nodes[4] completes its own share, and is slow when the copies that time out on nodes[3] are retried.
		time.Sleep(protocol.CopyTimeout - protocol.CopyStepTimeout)
		f.Cluster.Fabric.SetImpairment(nodes[4].Name, impairment)
		time.Sleep(2 * protocol.CopyTimeout)
		require.Zero(t, f.GetVolumeReport(nodes[0]).ReplicaCount, failure)
	})
}

func TestCopyFromASlowSourceIsExtendedOnItsSecondDestination(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 8}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeysOnFirstVolumes(1, protocol.MaxChunkBytes)
		nodes := f.Cluster.Volumes
		for _, source := range nodes[:3] {
			f.Cluster.Fabric.SetImpairment(source.Name, rpctest.Impairment{BytesPerSecond: 400_000})
		}
		require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(nodes[0]).ID, true))
		time.Sleep(70 * time.Second)
		require.Zero(t, f.GetVolumeReport(nodes[0]).ReplicaCount)
	})
}

func TestCopyOfALastReplicaDoesNotWaitForAnotherSource(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		key, nodes := f.PutKeys("photo", 1, 512<<10)[0], f.Cluster.Volumes
		lookup, err := routing.CallAny(t.Context(), f.Admin.Router, protocol.MethodLookup,
			&protocol.LookupRequest{Bucket: harness.Bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion})
		require.NoError(t, err)
		chunk, ids, clusterID := lookup.Chunks[0], f.ListVolumeIDs(nodes), f.GetReport().RawClusterID
		copyFromSource := func(sourceIndex int, idOffset protocol.TransactionID) error {
			id := chunk.Replicas[0].TransactionId
			_, err := protocol.MethodCopy.Call(t.Context(), f.Admin.RPC.GetPeer(nodes[2].Address), &protocol.CopyRequest{
				Size: chunk.Size,
				Stage: &protocol.StageRequest{
					ClusterId: clusterID, VolumeId: ids[2], TransactionId: id + idOffset,
					Owner: &protocol.Owner{Bucket: harness.Bucket, Key: key}, Checksum: chunk.Checksum,
				},
				Sources: []*protocol.CopySource{{
					Address: nodes[sourceIndex].Address,
					Replica: &protocol.Replica{VolumeId: ids[sourceIndex], TransactionId: id},
				}},
			})
			return err
		}
		f.Cluster.Fabric.SetImpairment(nodes[0].Name, rpctest.Impairment{BytesPerSecond: 500_000})
		var slowCopies sync.WaitGroup
		defer slowCopies.Wait()
		for idOffset := range protocol.TransactionID(8) {
			slowCopies.Go(func() { _ = copyFromSource(0, 2+idOffset) })
		}
		time.Sleep(100 * time.Millisecond)

		startTime := time.Now()
		require.NoError(t, copyFromSource(1, 1))
		require.Less(t, time.Since(startTime), time.Second, "the copies from the slow source take 8 s")
	})
}

func TestLaterDrainAvoidsASlowDestinationThatMeetsTheTimeout(t *testing.T) {
	const failure = "the drain waits for the slow destination"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "A second slow volume can delay repair", Failure: failure, IsRace: true})
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 6}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeysOnFirstVolumes(24, 4<<20)
		nodes := f.Cluster.Volumes
		f.Cluster.Fabric.SetImpairment(nodes[3].Name, rpctest.Impairment{BytesPerSecond: 700_000})
		// The first drain shrinks the window of nodes[3], whose suspicion has expired before the second.
		for _, drained := range nodes[:2] {
			time.Sleep(2 * time.Minute)
			require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(drained).ID, true))
			time.Sleep(2*protocol.CopyTimeout + protocol.CopyStepTimeout)
			require.Zero(t, f.GetVolumeReport(drained).ReplicaCount, failure)
		}
	})
}

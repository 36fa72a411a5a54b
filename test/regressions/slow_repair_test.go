package regressions

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestRepairOfLargeChunksEndsOnASlowLink(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		require.Zero(t, f.countUnrepairedKeys(4, 1<<20))
	})
}

func TestRepairOfALargeChunkEndsAtTwoMegabitsPerSecond(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		require.Zero(t, f.countUnrepairedKeys(1, 250_000))
		require.Zero(t, f.getReport().Repair.FailedCopyCount)
	})
}

func TestRepairOfALargeChunkEndsAtHalfAMegabitPerSecond(t *testing.T) {
	const failure = "the chunk was not copied"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Repair can stall on a link under 1 Mbit/s", Failure: failure})
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		require.Zero(t, f.countUnrepairedKeys(1, 62_500), failure)
	})
}

func TestConcurrentCopiesDoNotFailOnASlowLink(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		require.Zero(t, f.countUnrepairedKeys(4, 500_000))
		require.Zero(t, f.getReport().Repair.FailedCopyCount)
	})
}

func TestCopyContinuesAfterItsConnectionsBreak(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		f.putKeys("video/", 1, protocol.MaxChunkBytes)
		node, source := f.cluster.Volumes[0], f.cluster.Volumes[1]
		node.Kill()
		f.cluster.Volumes[2].Kill()
		node.FS = disktest.New()
		f.cluster.Fabric.SetImpairment(source.Name, rpctest.Impairment{BytesPerSecond: 500_000})
		node.Start()
		time.Sleep(10 * time.Second)
		require.Zero(t, f.getReport().Repair.CopiedCount)
		f.cluster.Fabric.ResetConnections(source.Name)
		time.Sleep(time.Minute)
		repair := f.getReport().Repair
		require.EqualValues(t, 1, repair.CopiedCount)
		require.Zero(t, repair.FailedCopyCount)
	})
}

func TestCopyLeavesASlowSourceAfterOneRange(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}, func(t *testing.T, f *fixture) {
		key, nodes := f.putKeys("video/", 1, protocol.MaxChunkBytes)[0], f.cluster.Volumes
		lookup, err := routing.CallAny(t.Context(), f.admin.Router, protocol.MethodLookup,
			&protocol.LookupRequest{Bucket: bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion})
		require.NoError(t, err)
		chunk, ids := lookup.Chunks[0], f.listVolumeIDs(nodes)
		request := &protocol.CopyRequest{Size: chunk.Size, Stage: &protocol.StageRequest{
			ClusterId: f.getReport().RawClusterID, VolumeId: ids[2], TransactionId: chunk.Replicas[0].TransactionId + 1,
			Owner: &protocol.Owner{Bucket: bucket, Key: key}, Checksum: chunk.Checksum,
		}}
		for index, node := range nodes[:2] {
			replica := &protocol.Replica{VolumeId: ids[index], TransactionId: chunk.Replicas[0].TransactionId}
			request.Sources = append(request.Sources, &protocol.CopySource{Address: node.Address, Replica: replica})
		}
		f.cluster.Fabric.SetImpairment(nodes[0].Name, rpctest.Impairment{BytesPerSecond: 1 << 20})

		startTime := time.Now()
		_, err = protocol.MethodCopy.Call(t.Context(), f.admin.RPC.GetPeer(nodes[2].Address), request)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*time.Second, "the first source alone takes 8 s")
	})
}

// countUnrepairedKeys replaces the disk of a volume whose link carries bytesPerSecond, and waits for 3 minutes.
func (f *fixture) countUnrepairedKeys(keyCount, bytesPerSecond int) int {
	keys, node := f.putKeys("video/", keyCount, protocol.MaxChunkBytes), f.cluster.Volumes[0]
	node.Kill()
	node.FS = disktest.New()
	f.cluster.Fabric.SetImpairment(node.Name, rpctest.Impairment{BytesPerSecond: bytesPerSecond})
	node.Start()
	time.Sleep(3 * time.Minute)
	killNodes(f.cluster.Volumes[1:])
	f.cluster.Fabric.SetImpairment(node.Name, rpctest.Impairment{})
	time.Sleep(10 * time.Second)
	return f.countUnreadableKeys(keys)
}

func TestSlowCopyIsNotCountedAsAPutInDoubt(t *testing.T) {
	registry := prometheus.NewRegistry()
	runWithCluster(t, clustertest.Config{
		CoordinatorCount: 1, VolumeCount: 3,
		ConfigureCoordinator: func(config *coordinator.Config) { config.Registerer = registry },
	}, func(t *testing.T, f *fixture) {
		f.putKeys("video/", 1, protocol.MaxChunkBytes)
		node := f.cluster.Volumes[0]
		node.Kill()
		node.FS = disktest.New()
		f.cluster.Fabric.SetImpairment(node.Name, rpctest.Impairment{BytesPerSecond: 250_000})
		node.Start()
		time.Sleep(20 * time.Second)
		var put sync.WaitGroup
		defer put.Wait()
		put.Go(func() { _, _ = f.store.Put(t.Context(), bucket, "photo", strings.NewReader("photo"), nil) })
		time.Sleep(time.Second)
		families, err := registry.Gather()
		require.NoError(t, err)
		gauges := map[string]float64{}
		for _, family := range families {
			gauges[family.GetName()] = family.Metric[0].GetGauge().GetValue()
		}
		require.EqualValues(t, 2, gauges["zalstore_txns_in_doubt"])
		require.EqualValues(t, 1, gauges["zalstore_puts_in_doubt"])
	})
}

package repair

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRepairOfLargeChunksEndsOnASlowLink(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		require.Zero(t, countUnrepairedKeys(f, 4, 1<<20))
	})
}

func TestRepairOfALargeChunkEndsAtTwoMegabitsPerSecond(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		require.Zero(t, countUnrepairedKeys(f, 1, 250_000))
		require.Zero(t, f.GetReport().Repair.FailedCopyCount)
	})
}

func TestRepairOfALargeChunkEndsAtHalfAMegabitPerSecond(t *testing.T) {
	const failure = "the chunk was not copied"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Repair can stall on a link under 1 Mbit/s", Failure: failure})
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		require.Zero(t, countUnrepairedKeys(f, 1, 62_500), failure)
	})
}

func TestConcurrentCopiesDoNotFailOnASlowLink(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		require.Zero(t, countUnrepairedKeys(f, 4, 500_000))
		require.Zero(t, f.GetReport().Repair.FailedCopyCount)
	})
}

func TestCopyContinuesAfterItsConnectionsBreak(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("video/", 1, protocol.MaxChunkBytes)
		node, source := f.Cluster.Volumes[0], f.Cluster.Volumes[1]
		node.Kill()
		f.Cluster.Volumes[2].Kill()
		node.FS = disktest.New()
		f.Cluster.Fabric.SetImpairment(source.Name, rpctest.Impairment{BytesPerSecond: 500_000})
		node.Start()
		time.Sleep(10 * time.Second)
		require.Zero(t, f.GetReport().Repair.CopiedCount)
		f.Cluster.Fabric.ResetConnections(source.Name)
		time.Sleep(time.Minute)
		repair := f.GetReport().Repair
		require.EqualValues(t, 1, repair.CopiedCount)
		require.Zero(t, repair.FailedCopyCount)
	})
}

func TestCopyLeavesASlowSourceAfterOneRange(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1, VolumeCount: 3}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		key, nodes := f.PutKeys("video/", 1, protocol.MaxChunkBytes)[0], f.Cluster.Volumes
		lookup, err := routing.CallAny(t.Context(), f.Admin.Router, protocol.MethodLookup,
			&protocol.LookupRequest{Bucket: harness.Bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion})
		require.NoError(t, err)
		chunk, ids := lookup.Chunks[0], f.ListVolumeIDs(nodes)
		request := &protocol.CopyRequest{Size: chunk.Size, Stage: &protocol.StageRequest{
			ClusterId: f.GetReport().RawClusterID, VolumeId: ids[2], TransactionId: chunk.Replicas[0].TransactionId + 1,
			Owner: &protocol.Owner{Bucket: harness.Bucket, Key: key}, Checksum: chunk.Checksum,
		}}
		for index, node := range nodes[:2] {
			replica := &protocol.Replica{VolumeId: ids[index], TransactionId: chunk.Replicas[0].TransactionId}
			request.Sources = append(request.Sources, &protocol.CopySource{Address: node.Address, Replica: replica})
		}
		f.Cluster.Fabric.SetImpairment(nodes[0].Name, rpctest.Impairment{BytesPerSecond: 1 << 20})

		startTime := time.Now()
		_, err = protocol.MethodCopy.Call(t.Context(), f.Admin.RPC.GetPeer(nodes[2].Address), request)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*time.Second, "the first source alone takes 8 s")
	})
}

// countUnrepairedKeys replaces the disk of a volume whose link carries bytesPerSecond, and waits for 3 minutes.
func countUnrepairedKeys(f *harness.Fixture, keyCount, bytesPerSecond int) int {
	keys, node := f.PutKeys("video/", keyCount, protocol.MaxChunkBytes), f.Cluster.Volumes[0]
	node.Kill()
	node.FS = disktest.New()
	f.Cluster.Fabric.SetImpairment(node.Name, rpctest.Impairment{BytesPerSecond: bytesPerSecond})
	node.Start()
	time.Sleep(3 * time.Minute)
	harness.KillNodes(f.Cluster.Volumes[1:])
	f.Cluster.Fabric.SetImpairment(node.Name, rpctest.Impairment{})
	time.Sleep(10 * time.Second)
	return f.CountUnreadableKeys(keys)
}

func TestSlowCopyIsNotCountedAsAPutInDoubt(t *testing.T) {
	registry := prometheus.NewRegistry()
	harness.RunWithCluster(t, clustertest.Config{
		CoordinatorCount: 1, VolumeCount: 3,
		ConfigureCoordinator: func(config *coordinator.Config) { config.Registerer = registry },
	}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("video/", 1, protocol.MaxChunkBytes)
		node := f.Cluster.Volumes[0]
		node.Kill()
		node.FS = disktest.New()
		f.Cluster.Fabric.SetImpairment(node.Name, rpctest.Impairment{BytesPerSecond: 250_000})
		node.Start()
		time.Sleep(20 * time.Second)
		var put sync.WaitGroup
		defer put.Wait()
		put.Go(func() { _, _ = f.Store.Put(t.Context(), harness.Bucket, "photo", strings.NewReader("photo"), nil) })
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

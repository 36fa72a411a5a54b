package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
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
	const failure = "the chunk was not copied"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Repair needs about 5 Mbit/s per receiving volume", Failure: failure})
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		require.Zero(t, f.countUnrepairedKeys(1, 250_000), failure)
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

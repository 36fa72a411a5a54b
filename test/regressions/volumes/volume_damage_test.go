package volumes

import (
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// breakFirstPayloadSector makes a sector unreadable in the payload of the first replica that node has written.
func breakFirstPayloadSector(t *testing.T, node *clustertest.Node) {
	segmentPath := path.Join(node.DataDirectory, "chunks/0000000001.segment")
	require.NoError(t, node.FS.(*disktest.FS).SetUnreadable(segmentPath, 100_000, true))
}

// failReadsUntilRewritten makes the reads of the files whose path ends in suffix fail with EIO. Like a sector that the
// drive remaps, they are readable again once such a file has been written or replaced.
func failReadsUntilRewritten(node *clustertest.Node, suffix string) {
	var isRewritten atomic.Bool
	node.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
		switch {
		case !strings.HasSuffix(operation.Path, suffix):
		case operation.Kind == disktest.Write || operation.Kind == disktest.Rename:
			isRewritten.Store(true)
		case operation.Kind == disktest.Read && !isRewritten.Load():
			return syscall.EIO
		}
		return nil
	})
}

// Two of the 3 volumes are destroyed. The third has every replica, and one fault in data that is redundant or that
// belongs to a single replica.
func TestVolumeServesIntactReplicasAfterOneDiskFault(t *testing.T) {
	const keyCount = 20
	for name, injectFault := range map[string]func(*testing.T, *clustertest.Node){
		"control": func(*testing.T, *clustertest.Node) {},
		"EIO in the index": func(_ *testing.T,
			node *clustertest.Node) {
			failReadsUntilRewritten(node, ".checkpoint")
		},
		"EIO in the witness": func(_ *testing.T,
			node *clustertest.Node) {
			failReadsUntilRewritten(node, "/witness")
		},
		"EIO in the deletions": func(_ *testing.T,
			node *clustertest.Node) {
			failReadsUntilRewritten(node, "/deletions")
		},
		"EIO in one replica of the log tail": breakFirstPayloadSector,
		"flipped bit in the marker": func(t *testing.T, node *clustertest.Node) {
			require.NoError(t, node.FS.(*disktest.FS).FlipBit(path.Join(node.DataDirectory, "chunks/marker"), 10))
		},
		"flipped bit in the identity": func(t *testing.T, node *clustertest.Node) {
			require.NoError(t, node.FS.(*disktest.FS).FlipBit(path.Join(node.DataDirectory, "identity"), 10))
		},
		"EIO in the mark": func(_ *testing.T, node *clustertest.Node) { failReadsUntilRewritten(node, "/mark") },
		"flipped bit in ROLE": func(t *testing.T, node *clustertest.Node) {
			require.NoError(t, node.FS.(*disktest.FS).FlipBit(path.Join(node.DataDirectory, "ROLE"), 10))
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
				time.Sleep(2 * time.Second)
				keys, survivor := f.PutKeys("photo/", keyCount, 400_000), f.Cluster.Volumes[0]
				afterPowerLoss := survivor.FS.(*disktest.FS).Crash(nil)
				for _, node := range f.Cluster.Volumes {
					node.Kill()
				}
				survivor.FS = afterPowerLoss
				injectFault(t, survivor)

				var exitError error
				for range 5 {
					exitError = survivor.Stop()
					survivor.Start()
					time.Sleep(10 * time.Second)
				}
				assert.LessOrEqual(t, f.CountUnreadableKeys(keys), 1,
					"of %d keys, those unreadable after 5 starts; exit error: %v", keyCount, exitError)
			})
		})
	}
}

// The bad sector is in the payload of a 400 KB replica. Its footer, which names the owner, stays readable.
func TestBadPayloadSectorIsRepairedWithoutAudit(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 10, 400_000)
		breakFirstPayloadSector(t, f.Cluster.Volumes[0])
		for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			report, err := f.Admin.GetReport(t.Context())
			require.NoError(t, err)
			require.Zero(t, report.CountVolumes()[health.StateAuditing],
				"one bad sector took a volume out of service for a scan of all metadata: %q", report.Problems)
		}
		require.EqualValues(t, 1, f.GetReport().Repair.CopiedCount)
	})
}

package metadata

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestFilesDeletedUnderAllRunningCoordinatorsLoseNothing(t *testing.T) {
	for _, pattern := range []string{"*.log", "*.sst", "MANIFEST-*", "identity", "*", "the whole directory"} {
		t.Run(pattern, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				keys := f.PutKeys("flushed/", 8, 1000)
				for _, node := range f.Cluster.Coordinators {
					require.NoError(t, node.Stop())
					node.Start()
					time.Sleep(5 * time.Second)
					// Opening a checkpoint flushes the metadata.
					status, err := f.Admin.GetLeaderStatus(t.Context())
					require.NoError(t, err)
					request := &consensuspb.OpenCheckpointRequest{ClusterId: status.ClusterId, IsBackup: true}
					_, err = consensuspb.MethodOpenCheckpoint.Call(
						t.Context(), f.Admin.RPC.GetPeer(node.Address), request)
					require.NoError(t, err)
				}
				keys = append(keys, f.PutKeys("logged/", 8, 1000)...)
				for _, node := range f.Cluster.Coordinators {
					if pattern == "the whole directory" {
						require.NoError(t, node.FS.RemoveAll(node.DataDirectory))
					} else {
						require.NotZero(t, harness.RemoveMatchingFiles(t, node.FS, node.DataDirectory, pattern))
					}
				}
				keys = append(keys, f.PutKeys("afterwards/", 16, 1000)...)
				if pattern != "*.log" {
					time.Sleep(2 * time.Second) // No write depends on these files, so only the periodic search finds them.
				}
				require.Contains(t, strings.Join(f.GetReport().Warnings, "\n"),
					"deleted files of the running coordinators")

				for _, node := range f.Cluster.Coordinators {
					f.Cluster.Fabric.Isolate(node.Name)
				}
				for _, node := range f.Cluster.Coordinators {
					afterPowerLoss := node.FS.(*disktest.FS).Crash(nil)
					node.Kill()
					node.FS = afterPowerLoss
				}
				f.Cluster.Fabric.Heal()
				for _, node := range f.Cluster.Coordinators {
					node.Start()
				}
				time.Sleep(10 * time.Second)
				require.Zero(t, f.CountUnreadableKeys(keys))
			})
		})
	}
}

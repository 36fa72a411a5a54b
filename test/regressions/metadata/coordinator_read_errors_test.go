package metadata

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestCoordinatorWithAnUnreadableFileRebuilds(t *testing.T) {
	for name, pathPart := range map[string]string{"table": ".sst", "log": "/raft/log"} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				keys := f.PutKeys("photo", 10, 100)
				_, followers := f.SplitCoordinators()
				node := followers[0]
				f.PutKeys(strings.Repeat("k", 1000), 3000, 0) // The store flushes.
				time.Sleep(time.Second)
				require.NoError(t, node.Stop())
				// The bad sectors move with their files.
				var hasFailed, isSetAside atomic.Bool
				fs := node.FS.(*disktest.FS)
				original := fs.Clone()
				fs.SetInjector(func(operation disktest.Operation) error {
					if strings.Contains(operation.Path, coordinator.EvidenceDirectoryName) && operation.IsMutation() {
						isSetAside.Store(true)
					}
					_, err := original.Stat(operation.Path)
					if err != nil || isSetAside.Load() || operation.Kind != disktest.Read ||
						!strings.Contains(operation.Path, pathPart) {
						return nil
					}
					hasFailed.Store(true)
					return syscall.EIO
				})
				node.Start()
				f.WaitUntilHealthy()
				require.True(t, hasFailed.Load())
				require.Zero(t, f.CountUnreadableKeys(keys))
			})
		})
	}
}

func TestShortReadErrorDiscardsNoStore(t *testing.T) {
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		f.PutKeys("photo", 10, 100)
		_, followers := f.SplitCoordinators()
		node := followers[0]
		stopAfterFlush(f, node)
		endTime := time.Now().Add(300 * time.Millisecond)
		node.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Read && strings.HasSuffix(operation.Path, ".sst") && time.Now().Before(endTime) {
				return syscall.EIO
			}
			return nil
		})
		node.Start()
		time.Sleep(rebuildDuration)
		require.False(t, hasEvidence(f, node))
		require.ErrorIs(t, node.Stop(), syscall.EIO)
		node.Start()
		f.WaitUntilHealthy()
		require.False(t, hasEvidence(f, node))
	})
}

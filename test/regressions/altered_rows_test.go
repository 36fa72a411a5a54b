package regressions

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestCopiesOfOneDamagedStoreDoNotVerifyEachOther(t *testing.T) {
	runWithStores(t, func(t *testing.T, f storeFixture) {
		keys, nodes := f.putKeys("photo/", 10, 1000), f.cluster.Coordinators
		time.Sleep(5 * time.Second)
		f.stopAfterFlush(nodes[0])
		f.removeObjectRow(nodes[0], keys[0])
		nodes[0].Start()
		time.Sleep(5 * time.Second)

		// The second step replaces the only store that has recounted the intact rows.
		for _, replaced := range [][]*clustertest.Node{nodes[1:], nodes[:1]} {
			for _, node := range replaced {
				require.NoError(t, f.getStore(node).Invalidate(errors.New("test")))
			}
			time.Sleep(2 * rebuildDuration)
			for _, node := range nodes {
				require.False(t, f.getStore(node).IsVerified(), "%s may confirm erasures", node.Name)
			}
			require.Contains(t, strings.Join(f.getReport().Problems, "\n"), "rows are missing or changed")
		}

		path := filepath.Join(t.TempDir(), "metadata.zbak")
		_, err := backup.Create(t.Context(), f.admin, path, ignoreProgress)
		require.ErrorContains(t, err, "may lack rows")
		require.NoFileExists(t, path)
		require.FileExists(t, path+".unverified")
	})
}

func TestBackupDirectlyAfterAVolumesRemovalHasAVerifiedSum(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		f.putKeys("photo/", 10, 1000)
		time.Sleep(5 * time.Second)
		volume := f.getVolumeReport(f.cluster.Volumes[0])
		require.NoError(t, f.admin.SetDraining(t.Context(), volume.ID, true))
		require.NoError(t, f.admin.WaitForDrain(t.Context(), volume, ignoreProgress))
		require.NoError(t, f.admin.RemoveVolume(t.Context(), volume.ID))
		path := filepath.Join(t.TempDir(), "metadata.zbak")
		summary, err := backup.Create(t.Context(), f.admin, path, ignoreProgress)
		require.NoError(t, err)
		require.True(t, summary.IsSumVerified)
		require.NoFileExists(t, path+".unverified")
	})
}

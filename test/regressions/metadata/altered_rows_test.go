package metadata

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestCopiesOfOneDamagedStoreDoNotVerifyEachOther(t *testing.T) {
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		keys, nodes := f.PutKeys("photo/", 10, 1000), f.Cluster.Coordinators
		time.Sleep(5 * time.Second)
		stopAfterFlush(f, nodes[0])
		removeObjectRow(f, nodes[0], keys[0])
		nodes[0].Start()
		time.Sleep(5 * time.Second)

		// The second step replaces the only store that has recounted the intact rows.
		for _, replaced := range [][]*clustertest.Node{nodes[1:], nodes[:1]} {
			for _, node := range replaced {
				require.NoError(t, f.GetStore(node).Invalidate(errors.New("test")))
			}
			time.Sleep(2 * rebuildDuration)
			for _, node := range nodes {
				require.False(t, f.GetStore(node).IsVerified(), "%s may confirm erasures", node.Name)
			}
			require.Contains(t, strings.Join(f.GetReport().Problems, "\n"), "rows are missing or changed")
		}

		path := filepath.Join(t.TempDir(), "metadata.zbak")
		_, err := backup.Create(t.Context(), f.Admin, path, harness.IgnoreProgress)
		require.ErrorContains(t, err, "may lack rows")
		require.NoFileExists(t, path)
		require.FileExists(t, path+".unverified")
	})
}

func TestBackupDirectlyAfterAVolumesRemovalHasAVerifiedSum(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("photo/", 10, 1000)
		time.Sleep(5 * time.Second)
		volume := f.GetVolumeReport(f.Cluster.Volumes[0])
		require.NoError(t, f.Admin.SetDraining(t.Context(), volume.ID, true))
		require.NoError(t, f.Admin.WaitForDrain(t.Context(), volume, harness.IgnoreProgress))
		require.NoError(t, f.Admin.RemoveVolume(t.Context(), volume.ID))
		path := filepath.Join(t.TempDir(), "metadata.zbak")
		summary, err := backup.Create(t.Context(), f.Admin, path, harness.IgnoreProgress)
		require.NoError(t, err)
		require.True(t, summary.IsSumVerified)
		require.NoFileExists(t, path+".unverified")
	})
}

package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestForcedReleaseEndsTheWaitForVolumesThatNeverMove(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		key := f.PutKeys("photo/", 1, 100)[0]
		path, _ := f.CreateBackup()
		f.RestoreCoordinators(path)
		harness.KillNodes(f.Cluster.Volumes)
		f.Admin = f.Cluster.NewOperator()
		t.Cleanup(f.Admin.Close)
		addVolumes(f, 3)
		f.Store = f.ConnectClient("restarted-client", 0)
		_, err := f.Store.Head(t.Context(), harness.Bucket, key)
		require.ErrorContains(t, err, "retained release --force")
		require.ErrorContains(t, releaseRetained(f, previewRelease(f), false), "search is incomplete")

		require.NoError(t, releaseRetained(f, previewRelease(f), true))
		for range 2 {
			time.Sleep(10 * time.Second)
			_, err = f.Store.Head(t.Context(), harness.Bucket, key)
			require.NoError(t, err)
			harness.KillNodes(f.Cluster.Coordinators)
			harness.StartNodes(f.Cluster.Coordinators)
		}
	})
}

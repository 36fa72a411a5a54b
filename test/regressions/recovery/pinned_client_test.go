package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestPinnedClientFollowsRestoresButNoOtherCluster(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.RestoreFixture) {
		listWithPin := func(id protocol.ClusterID) error {
			store, err := client.New(client.Config{
				Coordinators: f.Cluster.CoordinatorAddresses, Dialer: f.Cluster.NewNetwork("pinned-client"),
				ClusterID: protocol.FormatClusterID(id),
			})
			require.NoError(t, err)
			defer store.Close()
			_, err = store.List(t.Context(), harness.Bucket, nil)
			return err
		}
		pins := []protocol.ClusterID{f.GetRaftReport(f.Cluster.Coordinators[0]).Cluster.ClusterId}
		originalPath, _ := f.CreateBackup()
		restoreCluster := func(path string) {
			f.RestoreCluster(path)
			pins = append(pins, f.RestoredClusterID)
			for _, pin := range pins {
				require.NoError(t, listWithPin(pin))
			}
		}
		restoreCluster(originalPath)
		// Only the volumes name the first restore.
		restoreCluster(originalPath)
		// Only the backup names the original cluster and the first restore.
		laterPath, _ := f.CreateBackup()
		restoreCluster(laterPath)

		err := listWithPin(1)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "expected the configured cluster_id 0000000000000001")
	})
}

package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The new disk would renew the lease of the old coordinators.
func TestRestoreReportsNoFenceIfADiskJoinsDuringItsPreview(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		cutOffCoordinators := func(name string) {
			for _, node := range f.Cluster.Coordinators {
				f.Cluster.Fabric.Block(node.Name, name)
				f.Cluster.Fabric.Block(name, node.Name)
			}
		}
		cutOffCoordinators("operator")
		config, knownVolumes := f.NewRecoveryConfig(f.Cluster.Coordinators[0]), f.Cluster.Volumes
		config.FS = disktest.New()
		var added *clustertest.Node
		config.ConfirmPlan = func(*recovery.Plan) error {
			if added == nil {
				added = f.Cluster.AddVolume()
				time.Sleep(5 * time.Second)
				for _, node := range knownVolumes {
					cutOffCoordinators(node.Name)
				}
			}
			time.Sleep(5 * time.Second)
			return nil
		}
		_, err := recovery.RestoreBackup(t.Context(), config, path)
		require.ErrorContains(t, err, added.Address)
		require.ErrorContains(t, err, "repeat the command")

		cutOffCoordinators(added.Name)
		plan, err := recovery.RestoreBackup(t.Context(), config, path)
		require.NoError(t, err)
		require.True(t, plan.IsFenced)
		_, err = f.Store.List(t.Context(), harness.Bucket, nil)
		require.ErrorContains(t, err, leaseRefusal)
	})
}

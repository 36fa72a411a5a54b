package rollback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestVolumesAddedAfterTheSnapshotJoinAndRetain(t *testing.T) {
	for name, restartsSurvivors := range map[string]bool{"volumes restart": true, "volumes keep running": false} {
		t.Run(name, func(t *testing.T) {
			config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				r := f.PrepareRollback()
				for range 3 {
					r.Survivors = append(r.Survivors, f.Cluster.AddVolume())
				}
				require.NoError(t, f.Cluster.WaitUntilWritable(len(f.Cluster.Volumes)))
				f.PutKeys("new/", 100, harness.RollbackKeyBytes)
				expectedBytes := countSurvivingBytes(r)
				r.Execute(restartsSurvivors)
				require.Len(t, f.GetReport().ListAheadVolumes(), len(r.Survivors))

				dismissAheadVolumes(r)
				f.WaitUntilHealthy()
				require.Equal(t, expectedBytes, countSurvivingBytes(r))
				for _, node := range r.Survivors {
					require.True(t, f.GetVolumeReport(node).IsRetaining, node.Name)
				}
			})
		})
	}
}

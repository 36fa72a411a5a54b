package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestVolumesAddedAfterTheSnapshotJoinAndRetain(t *testing.T) {
	for name, restartsSurvivors := range map[string]bool{"volumes restart": true, "volumes keep running": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
				r := f.prepareRollback()
				for range 3 {
					r.survivors = append(r.survivors, f.cluster.AddVolume())
				}
				require.NoError(t, f.cluster.WaitUntilWritable(len(f.cluster.Volumes)))
				f.putKeys("new/", 100, rollbackKeyBytes)
				expectedBytes := r.countSurvivingBytes()
				r.execute(restartsSurvivors)
				require.Len(t, f.getReport().ListAheadVolumes(), len(r.survivors))

				r.dismissAheadVolumes()
				f.waitUntilHealthy()
				require.Equal(t, expectedBytes, r.countSurvivingBytes())
				for _, node := range r.survivors {
					require.True(t, f.getVolumeReport(node).IsRetaining, node.Name)
				}
			})
		})
	}
}

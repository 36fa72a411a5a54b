package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// Only a bare majority of the coordinators has the last writes. Then all lose power, and a minority of them and up to
// 2 volumes never return.
func TestPowerLossAndDestructionWithinFaultBoundsLoseNothing(t *testing.T) {
	for _, test := range []struct {
		coordinatorCount, volumeCount, lostVolumeCount int
		// expectedStatus is "" if the cluster needs no operator.
		expectedStatus string
	}{
		{3, 3, 0, ""},
		{3, 3, 1, "too few witnesses answer"},
		{3, 3, 2, "most witnesses are gone"},
		{3, 4, 1, "too few witnesses answer"},
		{3, 4, 2, "most witnesses are gone"},
		{3, 5, 1, ""},
		{3, 5, 2, "too few witnesses answer"},
		{5, 5, 2, "too few witnesses answer"},
		{3, 6, 2, ""},
		{5, 6, 2, ""},
	} {
		name := fmt.Sprintf("%d coordinators and %d of %d volumes lost",
			test.coordinatorCount, test.lostVolumeCount, test.volumeCount)
		config := clustertest.Config{CoordinatorCount: test.coordinatorCount, VolumeCount: test.volumeCount}
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				time.Sleep(5 * time.Second)
				leader, followers := f.SplitCoordinators()
				minorityCount := test.coordinatorCount / 2
				lagging, intact := followers[:minorityCount], followers[minorityCount]
				destroyed := append([]*clustertest.Node{leader}, followers[minorityCount+1:]...)
				harness.KillNodes(lagging)
				keys := f.PutKeys("photo/", 20, 1000)
				require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil))

				f.CutCoordinatorPower()
				lostVolumes := f.Cluster.Volumes[:test.lostVolumeCount]
				harness.KillNodes(lostVolumes)
				harness.StartNodes(lagging)
				intact.Start()
				time.Sleep(10 * time.Second)
				if test.expectedStatus != "" {
					status := f.DescribeProblems()
					require.Contains(t, status, "no leader answered")
					require.Contains(t, status, test.expectedStatus)
					require.Contains(t, status, "run 'zalstore coordinator resume ")
					f.ResumeService(true, destroyed...)
				}
				require.Zero(t, f.CountUnreadableKeys(keys[1:]))
				_, err := f.ReadKey(keys[0])
				require.ErrorIs(t, err, client.ErrNotFound)

				for _, node := range lostVolumes {
					node.FS = disktest.New()
					node.Start()
				}
				time.Sleep(10 * time.Second)
				f.PutKeys("after/", 5, 1000)
			})
		})
	}
}

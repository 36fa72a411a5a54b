package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestReturnedRackRegainsItsWitnesses(t *testing.T) {
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		var rack []*clustertest.Node
		for _, volume := range f.GetReport().Volumes {
			if volume.FailureDomain == "rack-0" {
				rack = append(rack, f.FindVolumeNode(volume.Name))
			}
		}
		harness.KillNodes(rack)
		f.PutKeys("during/", 5, 1000)
		time.Sleep(protocol.WitnessDownTimeout + 5*time.Second)
		require.False(t, f.GetVolumeReport(rack[0]).IsWitness)
		for _, node := range rack {
			node.Start()
		}
		time.Sleep(20 * time.Second)
		require.True(t, f.GetVolumeReport(rack[0]).IsWitness, "rack-0 has no witness 20 s after its return")
	})
}

func TestSurvivorRestartsRightAfterResumption(t *testing.T) {
	for name, restartedIndexes := range map[string][]int{"leader": {0}, "follower": {1}, "both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
				time.Sleep(5 * time.Second)
				key := f.PutKeys("before/", 1, 1000)[0]
				leader, followers := f.SplitCoordinators()
				harness.KillNodes(append(f.ListWitnessMajority(), followers[0]))
				time.Sleep(3 * time.Second)
				hasWitnesses := f.ResumeService(false, followers[0])
				var restarted []*clustertest.Node
				for _, index := range restartedIndexes {
					restarted = append(restarted, []*clustertest.Node{leader, followers[1]}[index])
				}
				harness.KillNodes(restarted)
				harness.StartNodes(restarted)
				time.Sleep(time.Minute)
				_, err := f.ReadKey(key)
				require.NoError(t, err, "the restart has stopped the cluster")
				require.True(t, hasWitnesses)
			})
		})
	}
}

func TestResumptionReportsThatOneVolumeCannotReplaceTheWitnesses(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		keys, follower := f.PutKeys("before/", 1, 1000), f.FindFollower()
		harness.KillNodes([]*clustertest.Node{follower, f.Cluster.Volumes[0], f.Cluster.Volumes[1]})
		time.Sleep(3 * time.Second)
		require.False(t, f.ResumeService(false, follower))
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

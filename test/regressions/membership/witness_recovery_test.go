package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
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
	const failure = "the restart has stopped the cluster"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A restart within 30 s of a resumption needs an operator again", Failure: failure,
	})
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		key := f.PutKeys("before/", 1, 1000)[0]
		_, followers := f.SplitCoordinators()
		harness.KillNodes(append(f.ListWitnessMajority(), followers[0]))
		time.Sleep(3 * time.Second)
		f.ResumeService(false, followers[0])
		followers[1].Kill()
		followers[1].Start()
		time.Sleep(time.Minute)
		_, err := f.ReadKey(key)
		require.NoError(t, err, failure)
	})
}

package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestReturnedRackRegainsItsWitnesses(t *testing.T) {
	runWithCluster(t, newWitnessedRackConfig(), func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		var rack []*clustertest.Node
		for _, volume := range f.getReport().Volumes {
			if volume.FailureDomain == "rack-0" {
				rack = append(rack, f.findVolumeNode(volume.Name))
			}
		}
		killNodes(rack)
		f.putKeys("during/", 5, 1000)
		time.Sleep(protocol.WitnessDownTimeout + 5*time.Second)
		require.False(t, f.getVolumeReport(rack[0]).IsWitness)
		for _, node := range rack {
			node.Start()
		}
		time.Sleep(20 * time.Second)
		require.True(t, f.getVolumeReport(rack[0]).IsWitness, "rack-0 has no witness 20 s after its return")
	})
}

func TestSurvivorRestartsRightAfterResumption(t *testing.T) {
	const failure = "the restart has stopped the cluster"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A restart within 30 s of a resumption needs an operator again", Failure: failure,
	})
	runWithCluster(t, newWitnessedRackConfig(), func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		key := f.putKeys("before/", 1, 1000)[0]
		_, followers := f.splitCoordinators()
		killNodes(append(f.listWitnessMajority(), followers[0]))
		time.Sleep(3 * time.Second)
		f.resumeService(false, followers[0])
		followers[1].Kill()
		followers[1].Start()
		time.Sleep(time.Minute)
		_, err := f.readKey(key)
		require.NoError(t, err, failure)
	})
}

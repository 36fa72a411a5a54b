package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestPutsStopWaitingForMarkOfVolumeWhoseCallsFail(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		measurePuts := func(count int) time.Duration {
			start := time.Now()
			f.putKeys("photo/", count, 100)
			return time.Since(start)
		}
		leader, _ := f.splitCoordinators()
		setDelay := func(delay time.Duration) { f.cluster.Fabric.SetDelay(leader.Name, f.cluster.Volumes[0].Name, delay) }
		setDelay(300 * time.Millisecond)
		require.GreaterOrEqual(t, measurePuts(20), time.Second, "the first puts must wait for the mark")
		require.Less(t, measurePuts(20), 200*time.Millisecond)

		setDelay(50 * time.Millisecond)
		time.Sleep(time.Second)
		f.putKeys("photo/", 1, 100)
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, measurePuts(1), 50*time.Millisecond, "puts must wait again after a successful call")
	})
}

func TestPutsAvoidAVolumeWithASlowLinkToTheLeader(t *testing.T) {
	const failure = "puts wait for the mark of the slow volume"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "A slow link from the leader to a volume delays puts", Failure: failure})
	runWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *fixture) {
		for _, node := range f.cluster.Coordinators {
			f.cluster.Fabric.SetDelay(node.Name, f.cluster.Volumes[0].Name, 150*time.Millisecond)
		}
		f.putKeys("first/", 100, 100)
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		f.putKeys("later/", 40, 100)
		require.Less(t, time.Since(startTime), time.Second, failure)
	})
}

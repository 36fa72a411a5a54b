package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestPutsStopWaitingForMarkOfVolumeWhoseCallsFail(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		measurePuts := func(count int) time.Duration {
			start := time.Now()
			f.PutKeys("photo/", count, 100)
			return time.Since(start)
		}
		leader, _ := f.SplitCoordinators()
		setDelay := func(delay time.Duration) { f.Cluster.Fabric.SetDelay(leader.Name, f.Cluster.Volumes[0].Name, delay) }
		setDelay(300 * time.Millisecond)
		require.GreaterOrEqual(t, measurePuts(20), time.Second, "the first puts must wait for the mark")
		require.Less(t, measurePuts(20), 200*time.Millisecond)

		setDelay(50 * time.Millisecond)
		time.Sleep(time.Second)
		f.PutKeys("photo/", 1, 100)
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, measurePuts(1), 50*time.Millisecond, "puts must wait again after a successful call")
	})
}

func TestPutsAvoidAVolumeWithASlowLinkToTheLeader(t *testing.T) {
	const failure = "puts wait for the mark of the slow volume"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "A slow link from the leader to a volume delays puts", Failure: failure})
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 4}, func(t *testing.T, f *harness.Fixture) {
		for _, node := range f.Cluster.Coordinators {
			f.Cluster.Fabric.SetDelay(node.Name, f.Cluster.Volumes[0].Name, 150*time.Millisecond)
		}
		f.PutKeys("first/", 100, 100)
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		f.PutKeys("later/", 40, 100)
		require.Less(t, time.Since(startTime), time.Second, failure)
	})
}

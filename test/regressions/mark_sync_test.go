package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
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

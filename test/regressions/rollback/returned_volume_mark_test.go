package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// No write selects a volume that is down, so only a probe can reset its count of failures.
func TestFirstPutWaitsForTheMarkOfAVolumeThatHasRestartedAfterFailedCalls(t *testing.T) {
	const failure, delay = "the put was acknowledged before the volume had its mark", 50 * time.Millisecond
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		leader, _ := f.SplitCoordinators()
		volume := f.Cluster.Volumes[0]
		f.Cluster.Fabric.SetDelay(leader.Name, volume.Name, 300*time.Millisecond)
		f.PutKeys("photo/", 20, 100)
		time.Sleep(time.Second)
		volume.Kill()
		time.Sleep(5 * time.Second)
		f.Cluster.Fabric.SetDelay(leader.Name, volume.Name, delay)
		f.StartVolumes([]*clustertest.Node{volume})
		time.Sleep(10 * time.Second)

		startTime := time.Now()
		f.PutKeys("later/", 1, 100)
		require.GreaterOrEqual(t, time.Since(startTime), delay, failure)
	})
}

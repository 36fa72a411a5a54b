package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// No single outage lasts as long as the voters take to confirm a loss.
func TestVolumeInRestartLoopIsRepaired(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		const uptime, downtime = time.Second, 3 * time.Second
		f.PutKeys("photo/", 100, 1000)
		node := f.Cluster.Volumes[0]
		for range 3 * protocol.DefaultVolumeLostTimeout / (uptime + downtime) {
			node.Kill()
			time.Sleep(downtime)
			node.Start()
			time.Sleep(uptime)
		}
		require.Zero(t, f.GetVolumeReport(node).ReplicaCount)
	})
}

package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// No single outage lasts as long as the voters take to confirm a loss.
func TestVolumeInRestartLoopIsRepaired(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		const uptime, downtime = time.Second, 3 * time.Second
		f.putKeys("photo/", 100, 1000)
		node := f.cluster.Volumes[0]
		for range 3 * protocol.DefaultVolumeLostTimeout / (uptime + downtime) {
			node.Kill()
			time.Sleep(downtime)
			node.Start()
			time.Sleep(uptime)
		}
		require.Zero(t, f.getVolumeReport(node).ReplicaCount)
	})
}

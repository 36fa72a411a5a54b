package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestReplicasOfUnreachableVolumeThatNeedsAuditAreCopied(t *testing.T) {
	runWithCluster(t, configureEarlyLoss(4), func(t *testing.T, f *fixture) {
		node := f.cluster.Volumes[0]
		require.NoError(t, node.Stop())
		oldDisk := node.FS.(*disktest.FS).Clone()
		node.Start()
		time.Sleep(time.Minute)
		f.putKeys("photo", 40, 100)
		require.NotZero(t, f.getVolumeReport(node).ReplicaCount)
		node.Kill()
		node.FS = oldDisk
		f.cluster.Fabric.Redirect(node.Address, "127.0.0.1:1")
		node.Start()
		time.Sleep(5 * time.Second)
		require.Equal(t, health.StateAuditing, f.getVolumeReport(node).State)
		time.Sleep(2 * time.Minute)

		// The emptied volume no longer needs its audit.
		volume := f.getVolumeReport(node)
		require.Equal(t, health.StateUnreachable, volume.State)
		require.Zero(t, volume.ReplicaCount)
	})
}

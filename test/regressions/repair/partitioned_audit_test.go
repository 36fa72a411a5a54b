package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The other voters receive the volume's heartbeats, although they route no read to it until its audit has finished.
func TestVolumeInAuditThatOnlyTheLeaderMissesIsNotLost(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		node := f.Cluster.Volumes[0]
		f.PutKeys("photo/", 50, 1000)
		require.NoError(t, node.Stop())
		require.NoError(t, node.FS.(*disktest.FS).RemoveAll(node.DataDirectory+"/chunks/index"))
		f.Cluster.Fabric.Redirect(node.Address, "nowhere:1")
		node.Start()
		time.Sleep(5 * time.Second)
		require.Equal(t, health.StateAuditing, f.GetVolumeReport(node).State)

		leader, err := f.Cluster.FindLeader(t.Context())
		require.NoError(t, err)
		f.Cluster.Fabric.Block(leader.Name, node.Name)
		f.Cluster.Fabric.Block(node.Name, leader.Name)
		f.Cluster.Fabric.Redirect(node.Address, node.Address)
		time.Sleep(protocol.DefaultVolumeLostTimeout + time.Minute)
		report := f.GetReport()
		require.Equal(t, map[health.State]int{health.StateWritable: len(f.Cluster.Volumes)}, report.CountVolumes())
		require.Zero(t, report.Repair.CopiedCount)
	})
}

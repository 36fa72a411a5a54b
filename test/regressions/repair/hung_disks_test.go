package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestReplicasOnHungDiskAreRepaired(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.PutKeys("before/", 60, 1000)
		hungNode := f.Cluster.Volumes[5]
		f.BlockDisk(hungNode)
		f.PutKeys("after/", 60, 1000)
		time.Sleep(3 * protocol.DefaultVolumeLostTimeout)
		require.Zero(t, f.GetVolumeReport(hungNode).ReplicaCount, "replicas that the metadata names on the hung disk")
	})
}

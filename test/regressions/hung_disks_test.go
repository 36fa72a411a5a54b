package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestReplicasOnHungDiskAreRepaired(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		f.putKeys("before/", 60, 1000)
		hungNode := f.cluster.Volumes[5]
		f.blockDisk(hungNode)
		f.putKeys("after/", 60, 1000)
		time.Sleep(3 * protocol.DefaultVolumeLostTimeout)
		require.Zero(t, f.getVolumeReport(hungNode).ReplicaCount, "replicas that the metadata names on the hung disk")
	})
}

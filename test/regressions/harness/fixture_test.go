package harness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.Main(m)
}

// The fixture's faults must reach the nodes that they name, or the scenarios that use them prove nothing.
func TestKeyIsUnreadableOnlyIfAllItsDisksAreBlocked(t *testing.T) {
	RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *Fixture) {
		keys := f.PutKeys("photo/", 1, 1000)
		var nodes []*clustertest.Node
		for _, replica := range f.ListReplicas(keys[0]) {
			for _, node := range f.Cluster.Volumes {
				if report := f.GetVolumeReport(node); report.ID == replica.VolumeId {
					nodes = append(nodes, f.FindVolumeNode(report.Name))
				}
			}
		}
		require.Len(t, nodes, protocol.ReplicaCount)
		for _, node := range nodes {
			require.Zero(t, f.CountUnreadableKeys(keys))
			f.BlockDisk(node)
		}
		require.Equal(t, 1, f.CountUnreadableKeys(keys))
	})
}

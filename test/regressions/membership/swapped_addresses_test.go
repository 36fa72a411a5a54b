package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// swapAddresses restarts the nodes, of which each is reached under the next one's name until DNS is corrected.
func swapAddresses(f *harness.Fixture, nodes ...*clustertest.Node) {
	for index, node := range nodes {
		node.Kill()
		f.Cluster.Fabric.Redirect(node.Address, nodes[(index+1)%len(nodes)].Address)
	}
	for _, node := range nodes {
		node.Start()
	}
}

func correctAddresses(f *harness.Fixture, nodes ...*clustertest.Node) {
	for _, node := range nodes {
		f.Cluster.Fabric.Redirect(node.Address, "")
	}
}

// A connection that was opened under a stale DNS record stays healthy, so nothing else makes its owner dial again.
func TestClusterRecoversFromSwappedAddresses(t *testing.T) {
	for name, selectNodes := range map[string]func(*clustertest.Cluster) []*clustertest.Node{
		"coordinators": func(c *clustertest.Cluster) []*clustertest.Node { return c.Coordinators[:2] },
		"volumes":      func(c *clustertest.Cluster) []*clustertest.Node { return c.Volumes[:4] },
		"roles": func(c *clustertest.Cluster) []*clustertest.Node {
			return []*clustertest.Node{c.Coordinators[0], c.Volumes[0], c.Coordinators[1], c.Volumes[1]}
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				keys, nodes := f.PutKeys("photo/", 200, 1000), selectNodes(f.Cluster)
				swapAddresses(f, nodes...)
				time.Sleep(2 * time.Second)
				require.Zero(t, f.CountNotFoundKeys(keys[:1]))
				f.CountUnreadableKeys(keys)
				correctAddresses(f, nodes...)
				time.Sleep(10 * time.Second)

				require.Zero(t, f.CountUnreadableKeys(keys))
				f.PutKeys("later/", 20, 1000)
				require.Empty(t, f.GetReport().Problems)
			})
		})
	}
}

package membership

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// egressFilter fails the dials from source whose [2]string{source, address} is in deniedLinks.
type egressFilter struct {
	rpc.Network
	source      string
	deniedLinks *sync.Map
}

func (f egressFilter) Dial(ctx context.Context, address string) (net.Conn, error) {
	if _, isDenied := f.deniedLinks.Load([2]string{f.source, address}); isDenied {
		return nil, syscall.EHOSTUNREACH
	}
	return f.Network.Dial(ctx, address)
}

func TestLeaderThatCannotDialVolumesServesDeletes(t *testing.T) {
	var deniedLinks sync.Map
	config := clustertest.Config{VolumeCount: 3, ConfigureCoordinator: func(config *coordinator.Config) {
		config.Network = egressFilter{config.Network, config.ListenAddress, &deniedLinks}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 2, 100)
		time.Sleep(5 * time.Second)
		leader, _ := f.SplitCoordinators()
		for _, node := range f.Cluster.Volumes {
			deniedLinks.Store([2]string{leader.Address, node.Address}, true)
			f.Cluster.Fabric.ResetConnections(node.Name)
		}
		time.Sleep(2 * time.Second)
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil))
		current, _ := f.SplitCoordinators()
		require.Equal(t, leader.Name, current.Name)

		f.Cluster.Fabric.Isolate(f.Cluster.Volumes[0].Name)
		require.ErrorIs(t, f.Store.Delete(t.Context(), harness.Bucket, keys[1], nil), client.ErrUnavailable)
	})
}

// Package harness has the fixtures of the regression tests in the packages beside it. Those are scenarios in which
// Zalstore once lost data, gave a wrong answer or stayed down.
package harness

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

const Bucket = "photos"

// Fixture holds an in-process cluster with one bucket, a client without a cache and an administrative client.
type Fixture struct {
	T       *testing.T
	Cluster *clustertest.Cluster
	Store   *client.Client
	Admin   *operator.Client
}

// RunWithCluster runs test on a fake clock.
func RunWithCluster(t *testing.T, config clustertest.Config, test func(*testing.T, *Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, err := clustertest.Start(config)
		require.NoError(t, err)
		t.Cleanup(func() { _ = cluster.Close() })
		f := &Fixture{T: t, Cluster: cluster, Admin: cluster.NewOperator()}
		t.Cleanup(f.Admin.Close)
		f.Store = f.ConnectClient("client", 0)
		require.NoError(t, f.Store.CreateBucket(t.Context(), Bucket))
		test(t, f)
	})
}

func (f *Fixture) ConnectClient(hostName string, bufferBytes int64) *client.Client {
	store, err := client.New(client.Config{
		Coordinators: f.Cluster.CoordinatorAddresses, Dialer: f.Cluster.NewNetwork(hostName),
		CacheBytes: client.CacheDisabled, BufferBytes: bufferBytes,
	})
	require.NoError(f.T, err)
	f.T.Cleanup(func() { _ = store.Close() })
	return store
}

package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestNewClientWithAliasesStartsWhileOneCoordinatorIsSilent(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		key, aliases := f.PutKeys("photo/", 1, 1000)[0], []string{"alias-1:1", "alias-2:1", "alias-3:1"}
		for index, alias := range aliases[:2] {
			f.Cluster.Fabric.Redirect(alias, f.Cluster.CoordinatorAddresses[index])
		}
		store, err := client.New(client.Config{Coordinators: aliases, Dialer: f.Cluster.NewNetwork("other-client")})
		require.NoError(t, err)
		defer store.Close()
		_, err = store.Head(t.Context(), harness.Bucket, key)
		require.NoError(t, err)
	})
}

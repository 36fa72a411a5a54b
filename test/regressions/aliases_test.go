package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestNewClientWithAliasesStartsWhileOneCoordinatorIsSilent(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		key, aliases := f.putKeys("photo/", 1, 1000)[0], []string{"alias-1:1", "alias-2:1", "alias-3:1"}
		for index, alias := range aliases[:2] {
			f.cluster.Fabric.Redirect(alias, f.cluster.CoordinatorAddresses[index])
		}
		store, err := client.New(client.Config{Coordinators: aliases, Dialer: f.cluster.NewNetwork("other-client")})
		require.NoError(t, err)
		defer store.Close()
		_, err = store.Head(t.Context(), bucket, key)
		require.NoError(t, err)
	})
}

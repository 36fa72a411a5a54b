package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestKeyImportContinuesPastARefusedKey(t *testing.T) {
	runWithRemovalFixture(t, protocol.ClusterVersion2, func(t *testing.T, f *removalFixture) {
		newKey := func(id string, actions client.Actions) client.AccessKey {
			return client.AccessKey{ID: id, Secret: "secret-of-" + id, Grants: []client.Grant{{Bucket: "*", Actions: actions}}}
		}
		refused := newKey("ZKREFUSED00000000000", client.ActionLock)
		accepted := newKey("ZKVALID0000000000000", client.ActionGet)
		plan, err := planKeyImport([]client.AccessKey{refused, accepted}, nil, nil)
		require.NoError(t, err)

		err = plan.importMissingKeys(t.Context(), f.store)
		require.ErrorContains(t, err, "imported 1 of 2 access keys: import access key "+refused.ID)
		keys, err := f.store.ListAccessKeys(t.Context())
		require.NoError(t, err)
		require.Len(t, keys, 1)
		require.True(t, keys[0].HasSameAccess(accepted))
	})
}

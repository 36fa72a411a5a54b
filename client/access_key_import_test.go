package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestImportAccessKeyIsRepeatableAndReplacesNothing(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		key := client.AccessKey{
			ID: "AKIDOFANOTHERSTORE01", Secret: "secret/of+another=store", Name: "web", Grants: []client.Grant{{Bucket: bucket}},
		}
		require.NoError(t, store.ImportAccessKey(t.Context(), key))
		require.NoError(t, store.ImportAccessKey(t.Context(), key))

		for expectedMessage, changeKey := range map[string]func(*client.AccessKey){
			"with another secret": func(key *client.AccessKey) { key.Secret += "2" },
			"or other grants":     func(key *client.AccessKey) { key.Grants = []client.Grant{{Bucket: bucket, CanWrite: true}} },
			"capital letters":     func(key *client.AccessKey) { key.ID = strings.ToLower(key.ID) },
			`ID is ""`:            func(key *client.AccessKey) { key.ID = "" },
			"visible ASCII":       func(key *client.AccessKey) { key.ID, key.Secret = key.ID+"2", key.Secret+"\n" },
		} {
			changed := key
			changeKey(&changed)
			err := store.ImportAccessKey(t.Context(), changed)
			require.ErrorIs(t, err, client.ErrInvalidArgument)
			require.ErrorContains(t, err, expectedMessage)
			require.NotContains(t, err.Error(), key.Secret)
		}
		keys, err := store.ListAccessKeys(t.Context())
		require.NoError(t, err)
		require.Len(t, keys, 1)
		key.Created = keys[0].Created
		require.Equal(t, key, keys[0])
	})
}

func TestImportAccessKeyRefusesARevokedKey(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		key := client.AccessKey{ID: "AKIDOFANOTHERSTORE01", Secret: "secret-of-another-store"}
		require.NoError(t, store.ImportAccessKey(t.Context(), key))
		require.NoError(t, store.RevokeAccessKey(t.Context(), key.ID))
		err := store.ImportAccessKey(t.Context(), key)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, "has been revoked")
	})
}

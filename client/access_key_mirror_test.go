package client_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// createLargeKeys creates access keys that fill several pages.
func createLargeKeys(t *testing.T, store *fixture) {
	grants := make([]client.Grant, 1000)
	for index := range grants {
		grants[index].Bucket = fmt.Sprintf("b%062d", index)
	}
	for range 140 {
		_, err := store.CreateAccessKey(t.Context(), "large", grants)
		require.NoError(t, err)
	}
}

func requireMirrorIsCurrent(t *testing.T, store *fixture, mirror *client.AccessKeyMirror) {
	t.Helper()
	actual, err := mirror.List(t.Context())
	require.NoError(t, err)
	expected, err := store.ListAccessKeys(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestAccessKeyMirrorDownloadsOnlyChanges(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		mirror, pageCount, isOldCoordinator := store.NewAccessKeyMirror(), 0, false
		mirror.InterceptQueries(func(request *protocol.ListAccessKeys) error {
			if request.PrefersIndex = request.PrefersIndex && !isOldCoordinator; !request.PrefersIndex {
				pageCount++
			}
			return nil
		})
		countPages := func() int {
			pageCount = 0
			requireMirrorIsCurrent(t, store, mirror)
			return pageCount
		}
		require.Zero(t, countPages())
		createLargeKeys(t, store)
		require.Greater(t, countPages(), 1)
		store.putContent("key", nil)
		require.Zero(t, countPages())

		first, err := store.CreateAccessKey(t.Context(), "first", nil)
		require.NoError(t, err)
		require.Equal(t, 1, countPages())
		require.NoError(t, store.RevokeAccessKey(t.Context(), first.ID))
		require.Zero(t, countPages())

		second, err := store.CreateAccessKey(t.Context(), "second", nil)
		require.NoError(t, err)
		isOldCoordinator = true
		require.Greater(t, countPages(), 1)
		require.NoError(t, store.RevokeAccessKey(t.Context(), second.ID))
		require.Greater(t, countPages(), 1)
		isOldCoordinator = false
		require.Zero(t, countPages())
	})
}

func TestAccessKeyMirrorContinuesAfterTimeout(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		createLargeKeys(t, store)
		mirror, queryCount := store.NewAccessKeyMirror(), 0
		mirror.InterceptQueries(func(*protocol.ListAccessKeys) error {
			if queryCount++; queryCount > 2 {
				return context.DeadlineExceeded
			}
			return nil
		})
		keys, err := mirror.List(t.Context())
		require.Error(t, err)
		for err != nil {
			previousCount := len(keys)
			queryCount = 0
			keys, err = mirror.List(t.Context())
			require.Greater(t, len(keys), previousCount, "each attempt must keep the page that it has downloaded")
		}
		queryCount = 0
		requireMirrorIsCurrent(t, store, mirror)
	})
}

func TestAccessKeyMirrorIgnoresChangesDuringDownload(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		revoked, err := store.CreateAccessKey(t.Context(), "revoked", nil)
		require.NoError(t, err)
		var created client.AccessKey
		mirror := store.NewAccessKeyMirror()
		mirror.InterceptQueries(func(request *protocol.ListAccessKeys) (err error) {
			if !request.PrefersIndex && created.ID == "" {
				require.NoError(t, store.RevokeAccessKey(t.Context(), revoked.ID))
				created, err = store.CreateAccessKey(t.Context(), "created", nil)
			}
			return err
		})
		keys, err := mirror.List(t.Context())
		require.NoError(t, err)
		require.Empty(t, keys)
		requireMirrorIsCurrent(t, store, mirror)
		require.NoError(t, store.RevokeAccessKey(t.Context(), created.ID))
		requireMirrorIsCurrent(t, store, mirror)
	})
}

func TestAccessKeyMirrorReturnsTheOtherCurrentKeysIfADownloadFails(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		createKey := func() client.AccessKey {
			key, err := store.CreateAccessKey(t.Context(), "key", nil)
			require.NoError(t, err)
			return key
		}
		kept, revoked, mirror := createKey(), createKey(), store.NewAccessKeyMirror()
		requireMirrorIsCurrent(t, store, mirror)
		require.NoError(t, store.RevokeAccessKey(t.Context(), revoked.ID))
		createKey()
		downloadError := context.DeadlineExceeded
		mirror.InterceptQueries(func(request *protocol.ListAccessKeys) error {
			if request.PrefersIndex {
				return nil
			}
			return downloadError
		})
		keys, err := mirror.List(t.Context())
		require.Error(t, err)
		require.Len(t, keys, 1)
		require.Equal(t, kept.ID, keys[0].ID)
		downloadError = nil
		requireMirrorIsCurrent(t, store, mirror)
	})
}

func TestRepeatedCreationFindsItsAccessKeyAmongManyPages(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		createLargeKeys(t, store)
		ctx := client.WithIdempotencyToken(t.Context(), "token")
		first, err := store.CreateAccessKey(ctx, "key", nil)
		require.NoError(t, err)
		repeated, err := store.CreateAccessKey(ctx, "key", nil)
		require.NoError(t, err)
		require.Equal(t, first, repeated)

		require.NoError(t, store.RevokeAccessKey(t.Context(), first.ID))
		_, err = store.CreateAccessKey(ctx, "key", nil)
		require.ErrorIs(t, err, client.ErrAccessKeyNotFound)
	})
}

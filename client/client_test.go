package client_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/rpc"
)

func TestNewRefusesBadConfig(t *testing.T) {
	coordinators, secret := []string{"127.0.0.1:1"}, client.NewSecret(rpc.GenerateSecret().Encode())
	for expected, config := range map[string]client.Config{
		"no coordinator":        {Secret: secret},
		"host:port":             {Coordinators: []string{"localhost"}, Secret: secret},
		"64 hexadecimal digits": {Coordinators: coordinators, Secret: client.NewSecret("password")},
		"below the minimum":     {Coordinators: coordinators, Secret: secret, BufferBytes: 1},
	} {
		_, err := client.New(config)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

func TestWrongSecretIsReported(t *testing.T) {
	network, err := rpc.NewTLSNetwork(rpc.GenerateSecret())
	require.NoError(t, err)
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { rpc.NewServer(slog.New(slog.DiscardHandler)).Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)

	store, err := client.New(client.Config{
		Coordinators: []string{listener.Addr().String()}, Secret: client.NewSecret(rpc.GenerateSecret().Encode()),
	})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Head(t.Context(), bucket, "key")
	require.ErrorIs(t, err, client.ErrWrongSecret)
	err = store.CreateBucket(t.Context(), bucket)
	require.ErrorIs(t, err, client.ErrWrongSecret)
	require.EqualError(t, err, rpc.ErrWrongSecret.Error())
}

func TestClosedClientRefusesRequests(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		require.NoError(t, store.Close())
		_, err := store.Head(t.Context(), bucket, "key")
		require.ErrorIs(t, err, client.ErrClosed)
		_, err = store.Put(t.Context(), bucket, "key", strings.NewReader("content"), nil)
		require.ErrorIs(t, err, client.ErrClosed)
	})
}

func TestBuckets(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		require.ErrorIs(t, store.CreateBucket(t.Context(), bucket), client.ErrBucketExists)
		require.ErrorIs(t, store.CreateBucket(t.Context(), "Photos"), client.ErrInvalidBucketName)
		require.NoError(t, store.SetBucketCORS(t.Context(), bucket, []byte("rules")))
		info, err := store.GetBucket(t.Context(), bucket)
		require.NoError(t, err)
		require.Equal(t, []byte("rules"), info.CORS)
		buckets, err := store.ListBuckets(t.Context())
		require.NoError(t, err)
		require.Len(t, buckets, 1)
		require.Equal(t, bucket, buckets[0].Name)

		store.putContent("key", nil)
		require.ErrorIs(t, store.DeleteBucket(t.Context(), bucket), client.ErrBucketNotEmpty)
		require.ErrorIs(t, store.Delete(t.Context(), bucket, "", nil), client.ErrInvalidKey)
		require.NoError(t, store.Delete(t.Context(), bucket, "key", nil))
		require.NoError(t, store.DeleteBucket(t.Context(), bucket))
		_, err = store.List(t.Context(), bucket, nil)
		require.ErrorIs(t, err, client.ErrBucketNotFound)
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

func TestAccessKeys(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		key, err := store.CreateAccessKey(t.Context(), "web", []client.Grant{{Bucket: client.AllBuckets}, {
			Bucket: bucket, CanWrite: true,
		}})
		require.NoError(t, err)
		keys, err := store.ListAccessKeys(t.Context())
		require.NoError(t, err)
		require.Equal(t, []client.AccessKey{key}, keys)
		require.NoError(t, store.RevokeAccessKey(t.Context(), key.ID))
		require.ErrorIs(t, store.RevokeAccessKey(t.Context(), key.ID), client.ErrAccessKeyNotFound)
	})
}

func TestRepeatedCreationOfAccessKeyReturnsTheFirstKey(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		ctx, grants := client.WithIdempotencyToken(t.Context(), "token"), []client.Grant{{Bucket: bucket}}
		expected, err := store.CreateAccessKey(ctx, "web", grants)
		require.NoError(t, err)
		actual, err := store.connect(client.Config{}).CreateAccessKey(ctx, "web", grants)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		writer, err := store.CreateAccessKey(ctx, "web", []client.Grant{{Bucket: bucket, CanWrite: true}})
		require.NoError(t, err)
		require.NoError(t, store.RevokeAccessKey(ctx, expected.ID))
		_, err = store.CreateAccessKey(ctx, "web", grants)
		require.ErrorIs(t, err, client.ErrAccessKeyNotFound)
		keys, err := store.ListAccessKeys(ctx)
		require.NoError(t, err)
		require.Equal(t, []client.AccessKey{writer}, keys)
	})
}

func TestListPagination(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		var expected, actual []string
		for index := range client.MaxListEntries + 1 {
			expected = append(expected, store.putContent(fmt.Sprintf("b/%04d", index), nil).Key)
		}
		store.putContent("a", nil)
		store.putContent("c", nil)
		for object, err := range store.ListAll(t.Context(), bucket, "b/") {
			require.NoError(t, err)
			actual = append(actual, object.Key)
		}
		require.Equal(t, expected, actual)

		page, err := store.List(t.Context(), bucket, &client.ListOptions{Delimiter: "/", Limit: 2})
		require.NoError(t, err)
		require.Equal(t, []string{"b/"}, page.CommonPrefixes)
		page, err = store.List(t.Context(), bucket, &client.ListOptions{
			Delimiter: "/", StartAfter: page.NextStartAfter,
		})
		require.NoError(t, err)
		require.Empty(t, page.CommonPrefixes)
		require.Len(t, page.Objects, 1)
		require.Equal(t, "c", page.Objects[0].Key)
	})
}

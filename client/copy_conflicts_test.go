package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestCopyOntoItselfCanBeRepeatedAfterItsAttemptsConflicted(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		ctx := client.WithIdempotencyToken(t.Context(), "token")
		store.putContent("key", generateContent(10))
		source := client.CopySource{Bucket: bucket, Key: "key"}
		source.Check = func(client.ObjectInfo) error {
			store.putContent("key", generateContent(10))
			return nil
		}
		_, err := store.Copy(ctx, bucket, "key", source, nil)
		require.ErrorIs(t, err, client.ErrUnavailable)

		source.Check = nil
		expected, err := store.Copy(ctx, bucket, "key", source, nil)
		require.NoError(t, err)
		actual, err := store.Copy(ctx, bucket, "key", source, nil)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestRepeatedLifecycleUpdateChangesNothing(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		ctx := client.WithIdempotencyToken(t.Context(), "token")
		rule, callCount := client.LifecycleRule{ID: "rule", ExpireAfter: client.Day}, 0
		addRule := func(lifecycle *client.Lifecycle) error {
			require.Less(t, callCount, 2)
			lifecycle.Rules = []client.LifecycleRule{rule}
			if callCount++; callCount == 1 {
				return store.SetLifecycle(t.Context(), bucket, client.LifecycleRule{ID: "other", ExpireAfter: client.Day})
			}
			return nil
		}
		for _, expectedCount := range []int{1, 0} {
			require.NoError(t, store.UpdateLifecycle(ctx, bucket, addRule))
			lifecycle, err := store.GetLifecycle(t.Context(), bucket)
			require.NoError(t, err)
			require.Len(t, lifecycle.Rules, expectedCount)
			require.NoError(t, store.SetLifecycle(t.Context(), bucket))
		}
		require.Equal(t, 2, callCount)
	})
}

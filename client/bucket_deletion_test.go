package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestDeletionOfAnUnversionedBucketIsAtomic(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		administrator := store.connect(client.Config{})
		for _, node := range store.cluster.Coordinators {
			store.cluster.Fabric.SetDelay(clientHost, node.Name, 10*time.Millisecond)
		}
		deletedCount := 0
		for index := range 6 {
			name, changeErrors := fmt.Sprint("bucket-", index), make(chan error)
			require.NoError(t, administrator.CreateBucket(t.Context(), name))
			time.AfterFunc(time.Duration(5+10*index)*time.Millisecond, func() {
				changeErrors <- administrator.SetVersioning(t.Context(), name, client.VersioningEnabled)
			})
			if err := store.DeleteUnversionedBucket(t.Context(), name); <-changeErrors == nil {
				require.ErrorIs(t, err, client.ErrBucketVersioned)
			} else {
				require.NoError(t, err)
				deletedCount++
			}
		}
		require.NotContains(t, []int{0, 6}, deletedCount)
	})
}

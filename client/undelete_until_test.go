package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestUndeleteRestoresOverwritesBesideAnUndecidedPut(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.putContent("photo", []byte("original"))
		options := client.UndeleteOptions{Recursive: true, At: markTime()}
		for _, volume := range store.cluster.Volumes {
			store.cluster.Fabric.SetDelay(clientHost, volume.Name, 150*time.Millisecond)
		}
		var put sync.WaitGroup
		defer put.Wait()
		put.Go(func() { store.putContent("slow", []byte("slow write")) })
		time.Sleep(50 * time.Millisecond)
		operator := store.connect(client.Config{})
		operator.putContent("photo", []byte("mistake"))

		options.Until = time.Now()
		require.Equal(t, client.UndeleteCopy, operator.undeleteKeys("", options)["photo"])
		operator.requireContent("photo", []byte("original"))
	})
}

func TestUndeleteRefusesAMissingOrFutureUntil(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.putContent("cat", []byte("original"))
		at := markTime()
		store.deleteKeys("cat")
		for _, options := range []client.UndeleteOptions{
			{At: at}, {Recursive: true}, {At: at, Until: time.Now().Add(5 * time.Second)}, {At: time.Now(), Until: at},
		} {
			_, err := store.Undelete(t.Context(), bucket, "cat", &options)
			require.ErrorIs(t, err, client.ErrInvalidArgument, "%+v", options)
		}
		store.requireAbsent("cat")
	})
}

func TestRepeatedUndeleteKeepsAWriteThatFollowsTheFirstCall(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.putContent("cat", []byte("original"))
		options := client.UndeleteOptions{At: markTime()}
		store.deleteKeys("cat")
		options.Until = time.Now().Add(time.Second) // The caller's clock is ahead of the cluster's.
		require.Equal(t, actionsByKey{"cat": "unmark"}, store.undeleteKeys("cat", options))
		store.putContent("cat", []byte("later write"))
		require.Equal(t, actionsByKey{"cat": "skip-changed"}, store.undeleteKeys("cat", options))
		store.requireContent("cat", []byte("later write"))
	})
}

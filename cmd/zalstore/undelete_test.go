package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestUnreadableVersionOfEqualContentDoesNotStopUndelete(t *testing.T) {
	runWithRemovalFixture(t, protocol.SupportedClusterVersion, func(t *testing.T, f *removalFixture) {
		putPhoto := func(key string) client.ObjectInfo {
			object, err := f.store.Put(t.Context(), "photos", key, strings.NewReader("photo"), nil)
			require.NoError(t, err)
			return object
		}
		require.NoError(t, f.store.SetVersioning(t.Context(), "photos", client.VersioningEnabled))
		lost := putPhoto("lost")
		putPhoto("deleted")
		time.Sleep(time.Second)
		options := client.UndeleteOptions{Recursive: true, At: time.Now()}
		time.Sleep(time.Second)
		putPhoto("lost")
		require.NoError(t, f.store.Delete(t.Context(), "photos", "deleted", nil))
		options.Until = time.Now()
		for _, volume := range f.cluster.Volumes {
			require.NoError(t, f.cluster.LoseReplicas(volume.Address, protocol.TransactionID(lost.Version)))
		}
		require.NoError(t, f.cluster.WaitUntilWritable(len(f.cluster.Volumes)))

		// The second run has only the unreadable key left, and must not report success either.
		for range 2 {
			run := undeleteRun{
				store: f.store, bucket: "photos", options: options, output: f.output, confirmation: f.confirmation,
			}
			require.ErrorContains(t, run.restoreKeys(t.Context()), "1 keys were not restored")
			_, err := f.store.Head(t.Context(), "photos", "deleted")
			require.NoError(t, err)
		}
	})
}

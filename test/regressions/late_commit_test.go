package regressions

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// An entry has the log time of its proposal, and one that a majority holds commits however late. So no read may show
// the key after the delete's deadline unless the key survives, and no download may begin with less than the grace left.
func TestDeleteThatCommitsLateRespectsDeadlineAndGrace(t *testing.T) {
	runWithCluster(t, newWitnessedRackConfig(), func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		content := generateContent(1, 40<<20)
		_, err := f.store.Put(t.Context(), bucket, "video", bytes.NewReader(content), nil)
		require.NoError(t, err)
		keys := f.putKeys("photo/", 10, 1000)
		_, followers := f.splitCoordinators()
		for _, node := range append(f.listWitnessMajority(), followers[0]) {
			node.Kill()
		}
		require.ErrorIs(t, f.store.Delete(t.Context(), bucket, "video", nil), client.ErrOutcomeUnknown)
		require.Error(t, f.store.Delete(t.Context(), bucket, keys[0], nil))

		for _, delay := range []time.Duration{0, protocol.DefaultDeletionGrace + time.Minute} {
			time.Sleep(delay)
			_, err = f.store.Get(t.Context(), bucket, "video", nil)
			require.ErrorIs(t, err, client.ErrUnavailable, "get %v after the deadline of the delete", delay)
			_, err = f.store.List(t.Context(), bucket, nil)
			require.ErrorIs(t, err, client.ErrUnavailable, "listing %v after the deadline of the delete", delay)
			require.Zero(t, f.countUnreadableKeys(keys), "keys without an entry in the log")
			_, err = f.store.ListAccessKeys(t.Context())
			require.NoError(t, err)
		}
		followers[0].Start()
		time.Sleep(30 * time.Second)

		_, err = f.store.Head(t.Context(), bucket, "video")
		require.ErrorIs(t, err, client.ErrKeyNotFound)
		require.Zero(t, f.countUnreadableKeys(keys), "the second delete reached the log only after its deadline")
	})
}

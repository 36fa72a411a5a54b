package erasure

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// An entry has the log time of its proposal, and one that a majority holds commits however late. So no read may show
// the key after the delete's deadline unless the key survives, and no download may begin with less than the grace left.
func TestDeleteThatCommitsLateRespectsDeadlineAndGrace(t *testing.T) {
	harness.RunWithCluster(t, harness.NewWitnessedRackConfig(), func(t *testing.T, f *harness.Fixture) {
		time.Sleep(10 * time.Second)
		content := harness.GenerateContent(1, 40<<20)
		_, err := f.Store.Put(t.Context(), harness.Bucket, "video", bytes.NewReader(content), nil)
		require.NoError(t, err)
		keys := f.PutKeys("photo/", 10, 1000)
		_, followers := f.SplitCoordinators()
		for _, node := range append(f.ListWitnessMajority(), followers[0]) {
			node.Kill()
		}
		require.ErrorIs(t, f.Store.Delete(t.Context(), harness.Bucket, "video", nil), client.ErrOutcomeUnknown)
		require.Error(t, f.Store.Delete(t.Context(), harness.Bucket, keys[0], nil))

		for _, delay := range []time.Duration{0, protocol.DefaultDeletionGrace + time.Minute} {
			time.Sleep(delay)
			_, err = f.Store.Get(t.Context(), harness.Bucket, "video", nil)
			require.ErrorIs(t, err, client.ErrUnavailable, "get %v after the deadline of the delete", delay)
			_, err = f.Store.List(t.Context(), harness.Bucket, nil)
			require.ErrorIs(t, err, client.ErrUnavailable, "listing %v after the deadline of the delete", delay)
			require.Zero(t, f.CountUnreadableKeys(keys), "keys without an entry in the log")
			_, err = f.Store.ListAccessKeys(t.Context())
			require.NoError(t, err)
		}
		followers[0].Start()
		time.Sleep(30 * time.Second)

		_, err = f.Store.Head(t.Context(), harness.Bucket, "video")
		require.ErrorIs(t, err, client.ErrKeyNotFound)
		require.Zero(t, f.CountUnreadableKeys(keys), "the second delete reached the log only after its deadline")
	})
}

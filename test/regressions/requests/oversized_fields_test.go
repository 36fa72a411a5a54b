package requests

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A condition of megabytes that reaches the log delays heartbeats, and causes elections.
func TestOversizedConditionIsRefusedBeforeItIsLogged(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys, condition := f.PutKeys("photo/", 1, 1000), client.Condition{IfMatch: strings.Repeat("a", 1<<20)}
		for _, content := range [][]byte{nil, []byte("content")} {
			options := &client.PutOptions{Condition: condition}
			_, err := f.Store.Put(t.Context(), harness.Bucket, keys[0], bytes.NewReader(content), options)
			require.ErrorIs(t, err, client.ErrInvalidArgument)
		}
		err := f.Store.Delete(t.Context(), harness.Bucket, keys[0], &client.DeleteOptions{Condition: condition})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, "Condition.if_match exceeds")
		require.Zero(t, f.GetReport().InDoubtCount)
		f.PutKeys("photo/", 1, 1000)
	})
}

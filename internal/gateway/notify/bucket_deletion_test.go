package notify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestEventsOfADeletedBucketAreDeliveredOrReportedAsLost(t *testing.T) {
	const failure = "the target has received neither the event of the delete nor a record of its loss"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "Deleting a bucket discards its undelivered events", Failure: failure})
	runWithCluster(t, 1, 1, func(t *testing.T, f *fixture) {
		f.putText("cat.jpg", "cat")
		require.NoError(t, f.store.Delete(t.Context(), bucket, "cat.jpg", nil))
		require.NoError(t, f.store.DeleteBucket(t.Context(), bucket))
		f.startGateway("first")
		time.Sleep(deliveryTime)

		require.True(t, slices.ContainsFunc(f.a.ListEvents(), func(event string) bool {
			return event == "ObjectRemoved:Delete cat.jpg" || strings.HasPrefix(event, "zalstore:EventsLost")
		}), failure)
	})
}

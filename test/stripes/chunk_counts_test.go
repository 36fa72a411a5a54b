package stripes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestStatusCountsALostStripeOnce(t *testing.T) {
	const failure = "status counts intact stripes as degraded"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "`status` overcounts degraded stripes", Failure: failure})
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(4)
		f.convert(4)
		f.freeReplicas()
		f.loseFragments("photo-0", 5)
		_, err := f.readRange("photo-0", 0, 0) // The read reports the missing fragments.
		require.Error(t, err)
		time.Sleep(5 * time.Second)

		counts := f.getStatus().Repair.Chunks
		require.EqualValues(t, 1, counts.UnreadableCount)
		require.Zero(t, counts.TwoReadableCount, failure)
	})
}

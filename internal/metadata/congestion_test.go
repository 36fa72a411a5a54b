package metadata

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionIsShareOfTimeInLongBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter congestionMeter
		applyRepeatedly := func(duration, idleDuration time.Duration) float64 {
			for range 3000 {
				time.Sleep(idleDuration + duration)
				meter.recordApply(duration)
			}
			return meter.getShare()
		}
		require.InDelta(t, 0.25, applyRepeatedly(longApplyDuration, 3*longApplyDuration), 0.01)
		require.InDelta(t, 1, applyRepeatedly(time.Second, 0), 0.01)
		require.InDelta(t, 0, applyRepeatedly(time.Millisecond, 0), 0.01)
	})
}

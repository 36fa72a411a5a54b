package links

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdvantageAtBothEdgesOfAnOutageConfirmsNoVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.Empty(t, confirmBestVoter(t.Context(), func() string {
			if elapsed := time.Since(startTime); elapsed > 0 && elapsed < minAdvantageDuration {
				return ""
			}
			return "voter"
		}))
	})
}

func TestLastingAdvantageConfirmsAVoterWithoutFurtherDelay(t *testing.T) {
	for _, pollDuration := range []time.Duration{0, 30 * time.Millisecond, 150 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			require.Equal(t, "voter", confirmBestVoter(t.Context(), func() string {
				time.Sleep(pollDuration)
				return "voter"
			}))
			require.GreaterOrEqual(t, time.Since(startTime), minAdvantageDuration+pollDuration)
			require.LessOrEqual(t, time.Since(startTime), minAdvantageDuration+2*pollDuration)
		})
	}
}

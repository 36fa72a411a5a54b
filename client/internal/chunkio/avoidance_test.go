package chunkio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAvoidanceGrowsOnlyWhileFailuresContinue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var period failurePeriod
		require.Equal(t, minAvoidance, period.recordFailure())
		for range 3 {
			time.Sleep(writeSuspicionDuration + slowVoteMargin)
			require.GreaterOrEqual(t, period.recordFailure(), writeSuspicionDuration)
		}
		time.Sleep(2 * maxFailureGap)
		require.Equal(t, minAvoidance, period.recordFailure())
	})
}

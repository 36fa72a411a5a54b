package retry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeThatAnswersCallsIsResponsiveDespiteALateProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		health := NewHealth(time.Second, func(func(error)) {})
		require.False(t, health.IsUnresponsive())
		time.Sleep(unresponsiveTimeout)
		health.RecordReply()
		require.False(t, health.IsUnresponsive())
		time.Sleep(unresponsiveTimeout)
		require.True(t, health.IsUnresponsive())
	})
}

func TestGradualSuspicionGrowsUntilReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		health := NewHealth(time.Second, func(done func(error)) { done(nil) })
		requireSuspicion := func(expected time.Duration) {
			health.MarkSlow()
			startTime := time.Now()
			for health.IsSuspected() {
				time.Sleep(time.Millisecond)
			}
			require.InDelta(t, expected, time.Since(startTime), float64(10*time.Millisecond))
			time.Sleep(100 * time.Millisecond)
		}
		for _, expected := range []time.Duration{0, 200 * time.Millisecond, 800 * time.Millisecond, time.Second} {
			requireSuspicion(expected)
		}
		health.RecordReply()
		requireSuspicion(0)

		health.MarkSuspected()
		requireSuspicion(time.Second)
	})
}

package async

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.True(t, Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(startTime))
		require.False(t, Sleep(ctx, time.Hour))
		require.Equal(t, time.Minute, time.Since(startTime))
	})
}

func TestRunPeriodicallySkipsMissedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 65*time.Second)
		defer cancel()
		var callSeconds []float64
		RunPeriodically(ctx, 10*time.Second, func() {
			if callSeconds = append(callSeconds, time.Since(startTime).Seconds()); len(callSeconds) == 1 {
				time.Sleep(45 * time.Second)
			}
		})
		require.Equal(t, []float64{10, 55, 60}, callSeconds)
	})
}

func TestSignalMergesNotifications(t *testing.T) {
	signal := NewSignal()
	signal.Notify()
	signal.Notify()
	<-signal
	require.Empty(t, signal)
}

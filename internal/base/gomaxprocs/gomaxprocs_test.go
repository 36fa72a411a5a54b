//go:build unix

package gomaxprocs

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCountFollowsTheLoad(t *testing.T) {
	for load, expected := range map[float64]int{0.01: unlimitedCount, 0.1: 1, 0.69: 1, 0.71: 2, 5: 8} {
		require.Equal(t, expected, new(policy).selectCount(period{processorCount: 8, load: load}), "load %v", load)
	}
	require.Equal(t, unlimitedCount, new(policy).selectCount(period{processorCount: 1, load: 0.1, isSaturated: true}))
}

func TestLongRunQueueAddsAProcessorTemporarily(t *testing.T) {
	var selector policy
	require.Equal(t, 2, selector.selectCount(period{processorCount: 1, load: 0.3, runnableCount: maxQueueLength + 1}))
	for range queuePeriodCount - 1 {
		require.Equal(t, 2, selector.selectCount(period{processorCount: 2, load: 0.3}))
	}
	require.Equal(t, 1, selector.selectCount(period{processorCount: 2, load: 0.3}))
}

func setMaximum(t *testing.T, count int) {
	previousCount := runtime.GOMAXPROCS(count)
	t.Cleanup(func() {
		state.maxCount.Store(0)
		runtime.GOMAXPROCS(previousCount)
	})
}

func TestHoldRestoresTheMaximum(t *testing.T) {
	setMaximum(t, 4)
	setCount(1)
	require.Equal(t, []int{1, 4}, []int{runtime.GOMAXPROCS(0), GetMaximum()})
	release := HoldMaximum()
	setCount(2)
	require.Equal(t, 4, runtime.GOMAXPROCS(0))
	release()
	setCount(2)
	require.Equal(t, 2, runtime.GOMAXPROCS(0))
}

func TestSaturationRestoresTheMaximum(t *testing.T) {
	setMaximum(t, 16)
	setCount(1)
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { Run(ctx, 1) })
	for range 8 {
		goroutines.Go(func() {
			for ctx.Err() == nil { //nolint:revive // The loop is the load.
			}
		})
	}
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 16 }, time.Minute, time.Millisecond)
}

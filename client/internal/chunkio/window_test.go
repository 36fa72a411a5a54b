package chunkio

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/protocol"
)

// runBurst starts 3 writes of size bytes in order, each of which returns result after a second.
func runBurst(t *testing.T, w *window, size int, result error) (codes [3]protocol.Code, durations [3]time.Duration) {
	var writes sync.WaitGroup
	startTime := time.Now()
	for index := range codes {
		writes.Go(func() {
			err := w.runWrite(t.Context(), size, true, func() error {
				time.Sleep(time.Second)
				return result
			})
			codes[index], durations[index] = protocol.GetCode(err), time.Since(startTime)
		})
		synctest.Wait()
	}
	writes.Wait()
	return codes, durations
}

func TestWindowQueuesOnlyLargeWritesInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		codes, durations := runBurst(t, w, windowBytes, nil)
		require.Zero(t, codes)
		require.Equal(t, [3]time.Duration{time.Second, 2 * time.Second, 3 * time.Second}, durations)

		w.activeBytes = windowBytes
		_, durations = runBurst(t, w, memory.ExemptBytes, nil)
		require.Equal(t, [3]time.Duration{time.Second, time.Second, time.Second}, durations)
	})
}

func TestOutageFailsQueuedWritesWithoutEffectButNotLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		codes, durations := runBurst(t, w, windowBytes, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "no leader"))
		require.Equal(t, [3]protocol.Code{protocol.Code_OUTCOME_UNKNOWN, protocol.Code_UNAVAILABLE,
			protocol.Code_UNAVAILABLE}, codes)
		require.Equal(t, time.Second, durations[2])

		codes, _ = runBurst(t, w, windowBytes, nil)
		require.Zero(t, codes)
	})
}

func TestDisconnectOfOneSenderFailsNoQueuedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, durations := runBurst(t, newWindow(), windowBytes, protocol.WithoutEffect(disconnect.ErrDisconnected))
		require.Equal(t, [3]time.Duration{time.Second, 2 * time.Second, 3 * time.Second}, durations)
	})
}

package cell

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateCopy sends photos through a window to a disk that serves one at a time. It returns the share of the disk's
// rate that was used, and the longest time in its queue.
func simulateCopy(bytesPerSecond float64) (utilization float64, maxQueueTime time.Duration) {
	const size, fixedLatency, duration = 400_000, 5 * time.Millisecond, 10 * time.Second
	w, startTime := newWindow(), time.Now()
	serviceTime, idleTime, chunkCount := time.Duration(size/bytesPerSecond*1e9), startTime, 0
	var disk sync.Mutex
	var workers sync.WaitGroup
	for range maxConcurrentKeys {
		workers.Go(func() {
			for w.acquire(size); time.Since(startTime) < duration; w.acquire(size) {
				disk.Lock()
				queueTime := max(time.Until(idleTime), 0)
				idleTime, maxQueueTime = time.Now().Add(queueTime+serviceTime), max(maxQueueTime, queueTime)
				chunkCount++
				disk.Unlock()
				time.Sleep(queueTime + serviceTime + fixedLatency)
				w.recordTransfer(size, queueTime+serviceTime+fixedLatency)
				w.release(size)
			}
			w.release(size)
		})
	}
	workers.Wait()
	return float64(chunkCount) * float64(serviceTime) / float64(duration), maxQueueTime
}

func TestWindowUsesSlowAndFastDisksWithAShortQueue(t *testing.T) {
	for _, bytesPerSecond := range []float64{100e6, 300e6, 3000e6} {
		synctest.Test(t, func(t *testing.T) {
			utilization, maxQueueTime := simulateCopy(bytesPerSecond)
			require.Greater(t, utilization, 0.9, bytesPerSecond)
			require.Less(t, maxQueueTime, 2*targetDelay, bytesPerSecond)
		})
	}
}

package coordinator

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestReadsBehindALongQueueAreRefusedBeforeTheirCallersGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newReadPool(nil, readPoolLimits{workerCount: 1, batchSize: 1, maxActiveCount: 1000})
		go pool.run(t.Context())
		var reads sync.WaitGroup
		startTime, counts := time.Now(), map[protocol.Code]int{}
		for range 100 {
			reads.Add(1)
			pool.startUnconfirmed(func(err error) {
				defer reads.Done()
				if counts[protocol.GetCode(err)]++; err == nil {
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		reads.Wait()
		require.Less(t, time.Since(startTime), protocol.UnavailableTimeout)
		require.Equal(t, map[protocol.Code]int{protocol.Code_OK: 27, protocol.Code_OVERLOADED: 73}, counts)
	})
}

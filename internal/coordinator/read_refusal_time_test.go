package coordinator

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestExcessReadsAreRefusedWithinMaxWaitTime(t *testing.T) {
	const failure = "a refusal took longer than admission.MaxWaitTime"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "An overloaded coordinator refuses reads late", Failure: failure})
	synctest.Test(t, func(t *testing.T) {
		pool := newReadPool(nil, readPoolLimits{workerCount: 1, batchSize: 1, maxActiveCount: 1000})
		go pool.run(t.Context())
		var reads sync.WaitGroup
		var maxRefusalLatency time.Duration
		startTime := time.Now()
		for range 100 {
			reads.Add(1)
			pool.startUnconfirmed(func(err error) {
				defer reads.Done()
				if err != nil {
					maxRefusalLatency = time.Since(startTime)
				} else {
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		reads.Wait()
		require.LessOrEqual(t, maxRefusalLatency, admission.MaxWaitTime, failure)
	})
}

package routing

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// The backlog of an election drains at the coordinators' spare capacity, about 20% of the peak load. While it delays
// every coordinator alike, a hedge cannot answer sooner and only uses that capacity.
func TestLookupsAreNotHedgedWhileAllCoordinatorsHaveABacklog(t *testing.T) {
	const failure, lookupCount = "over 2% of the lookups were hedged", 2000
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		time.Sleep(time.Second)
		group.setLeader(2, "c:1", 0)
		group.requireServedBy(t, "c:1")
		for _, address := range addresses {
			group.fabric.SetDelay(address, "client", 300*time.Millisecond)
		}
		countHedges := func() uint64 {
			initialCount := group.router.lookupHedger.CountHedges()
			var lookups sync.WaitGroup
			for affinity := range uint64(lookupCount) {
				lookups.Go(func() {
					_, err := callReader(t.Context(), group.router, protocol.MethodLookup, &protocol.LookupRequest{},
						affinity, true, nil)
					assert.ErrorContains(t, err, "answered by")
				})
				time.Sleep(time.Millisecond)
			}
			lookups.Wait()
			return group.router.lookupHedger.CountHedges() - initialCount
		}
		countHedges() // The router measures the new latency.
		require.LessOrEqual(t, countHedges(), uint64(lookupCount/50), failure)
	})
}

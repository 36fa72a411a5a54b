package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Every poll takes longer than protocol.ElectionTimeout, and the leader answers each one.
func TestCallsOverASlowLinkStayWithTheLeader(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.isRelaying.Store(true)
		group.router.RequestViews()
		time.Sleep(time.Second)
		group.fabric.SetDelay("client", "a:1", 950*time.Millisecond)
		group.fabric.SetDelay("client", "b:1", 905*time.Millisecond)
		group.fabric.SetDelay("client", "c:1", 950*time.Millisecond)
		for range 10 {
			group.requireServedBy(t, "b:1")
		}
	})
}

func TestCallToAnUnreachableLeaderIsRelayed(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.isRelaying.Store(true)
		group.fabric.Block("client", "b:1")
		startTime := time.Now()
		_, err := group.mutate(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startTime), delayedCallTimeout+protocol.ElectionTimeout+pollInterval)
	})
}

func TestCallLeavesARelayThatHasLostTheLeader(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.isRelaying.Store(true)
		group.fabric.Block("client", "b:1")
		group.cutOffAddress.Store(new("c:1"))
		group.requireServedBy(t, "a:1")

		group.cutOffAddress.Store(new("a:1"))
		startTime := time.Now()
		group.requireServedBy(t, "c:1")
		require.Less(t, time.Since(startTime), 3*protocol.ElectionTimeout)
	})
}

// Every poll takes longer than protocol.ElectionTimeout, and both followers answer each one.
func TestCallsOverASlowLinkStayWithTheirRelay(t *testing.T) {
	runWithGroup(t, func(t *testing.T, group *fakeGroup) {
		group.isRelaying.Store(true)
		group.fabric.Block("client", "b:1")
		group.cutOffAddress.Store(new("c:1"))
		group.requireServedBy(t, "a:1")

		group.cutOffAddress.Store(nil)
		group.fabric.SetDelay("client", "a:1", 950*time.Millisecond)
		group.fabric.SetDelay("client", "c:1", 905*time.Millisecond)
		for range 10 {
			group.requireServedBy(t, "a:1")
		}
	})
}

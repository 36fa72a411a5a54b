package consensus_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestWitnessWritesOverlap(t *testing.T) {
	const roundTrip = 6 * time.Millisecond
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.kill(followers[0])
		c.write(1)
		c.fabric.SetDelay(rpctest.AnyHost, rpctest.AnyHost, roundTrip/2)
		var writes sync.WaitGroup
		for range 100 {
			time.Sleep(roundTrip * 2 / 5)
			// One round trip reaches the follower and one the witnesses.
			writes.Go(func() { assert.NoError(t, c.startWrite(leader)(2*roundTrip+roundTrip/10)) })
		}
		writes.Wait()
	})
}

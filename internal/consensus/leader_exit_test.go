package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestFollowersReplaceAnExitedLeaderBeforeTheTimeout(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			runWithCluster(t, memberCount, 3, func(t *testing.T, c *cluster) {
				for index := range 10 {
					leader, followers := c.waitForRoles()
					term := leader.getNode().leaderTerm.Load()
					// The followers' logs then differ, so the first in the order may be unable to win.
					c.fabric.Block(leader.name, followers[index%len(followers)].name)
					c.write(1)
					c.fabric.Heal()
					c.kill(leader)
					time.Sleep(protocol.LeaderSilenceTimeout / 2)
					successor := findLeader(followers)
					require.NotNil(t, successor)
					require.Equal(t, term+1, successor.getNode().leaderTerm.Load())
					c.start(leader)
					c.waitForConvergence()
				}
			})
		})
	}
}

func TestResetConnectionsOfARunningLeaderCauseNoElection(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		term := leader.getNode().leaderTerm.Load()
		for index := range 30 {
			// A dial that gets no reply, as with packet loss, is no evidence of an exit.
			for _, follower := range followers[:index%3] {
				c.fabric.BlockDials(follower.name, leader.name)
			}
			c.fabric.ResetConnections(c.members[index/3%len(c.members)].name)
			time.Sleep(2 * protocol.RaftHeartbeatInterval)
			for _, follower := range followers {
				c.fabric.UnblockDials(follower.name, leader.name)
			}
			time.Sleep(protocol.ElectionTimeout)
		}
		c.waitForConvergence()
		require.Equal(t, term, leader.getNode().leaderTerm.Load())
	})
}

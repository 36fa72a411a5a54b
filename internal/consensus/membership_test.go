package consensus_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func (c *cluster) listVoters() (addresses []string) {
	for _, member := range c.waitForLeader().getNode().GetStatus().Members {
		if !member.IsLearner {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

func TestTransferLeadership(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		require.ErrorIs(t, followers[0].getNode().TransferLeadership(t.Context(), ""), consensus.ErrNotLeader)
		require.ErrorContains(t, leader.getNode().TransferLeadership(t.Context(), "other"), "not a voting coordinator")

		startTime := time.Now()
		c.startWrite(leader)
		require.NoError(t, leader.getNode().TransferLeadership(t.Context(), followers[0].name))
		c.write(1)
		require.Less(t, time.Since(startTime), 100*time.Millisecond, "on the fake clock")
		require.Equal(t, followers[0].name, c.waitForLeader().name)

		c.kill(leader)
		time.Sleep(time.Second)
		require.ErrorContains(t, followers[0].getNode().TransferLeadership(t.Context(), leader.name),
			"does not respond")
		require.NoError(t, followers[0].getNode().TransferLeadership(t.Context(), ""))
		require.Equal(t, followers[1].name, c.waitForLeader().name)
	})
}

func TestTransferLeadershipSurvivesLostMessage(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		time.AfterFunc(networkDelay/2, func() { c.fabric.ResetConnections(followers[0].name) })
		require.NoError(t, leader.getNode().TransferLeadership(t.Context(), followers[0].name))
	})
}

func TestLearnerIsPromotedOnlyOnceItHasCaughtUp(t *testing.T) {
	runWithCluster(t, 1, 3, func(t *testing.T, c *cluster) {
		c.overflowLog()
		added := c.addMember()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.ErrorIs(t, c.waitForLeader().getNode().AddMember(ctx, added.name), context.DeadlineExceeded)
		c.write(5)
		require.Equal(t, []string{"c1"}, c.listVoters())
		c.start(added)
		c.waitUntil("the learner is a voter", func() bool { return len(c.listVoters()) == 2 })
		c.waitForConvergence()
	})
}

func TestReplaceEveryMember(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		for _, removed := range c.members[:3] {
			added := c.addMember()
			added.peers = c.listVoters()
			c.start(added)
			require.NoError(t, c.waitForLeader().getNode().AddMember(t.Context(), added.name))
			if c.waitForLeader() == removed {
				require.ErrorIs(t, removed.getNode().RemoveMember(t.Context(), removed.name), consensus.ErrNotLeader)
			}
			require.NoError(t, c.waitForLeader().getNode().RemoveMember(t.Context(), removed.name))
			c.write(5)
			c.requireUnavailable(removed)
			c.kill(removed)
		}
		require.Equal(t, []string{"c4", "c5", "c6"}, c.listVoters())

		// None of the peers of c4 exists any more.
		c.kill(c.members[5])
		c.write(5)
		c.restartOn(c.members[3], disktest.New())
		c.waitForConvergence()
	})
}

func TestRemovalThatLosesTheMajorityIsRefused(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.kill(followers[0])
		time.Sleep(time.Second)
		require.ErrorContains(t, leader.getNode().RemoveMember(t.Context(), followers[1].name), "no majority")
		require.NoError(t, leader.getNode().RemoveMember(t.Context(), followers[0].name))
		require.Len(t, c.listVoters(), 2)

		c.start(followers[0])
		c.requireUnavailable(followers[0])
		require.NoError(t, leader.getNode().AddMember(t.Context(), followers[0].name))
		c.waitForConvergence()
	})
}

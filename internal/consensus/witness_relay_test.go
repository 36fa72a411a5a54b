package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *cluster) blockWitnesses(m *member) {
	for _, witness := range c.witnesses {
		c.fabric.Block(m.name, witness.name)
	}
}

func TestFollowerWithLongerLogAndNoWitnessesBlocksNoElection(t *testing.T) {
	runWithCluster(t, 3, 5, func(_ *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.blockWitnesses(followers[0])
		c.fabric.Block(leader.name, followers[1].name)
		c.write(1)
		c.kill(leader)
		c.waitForConvergence()
	})
}

func TestLeaderWithoutWitnessesHandsOverWhileMemberIsDown(t *testing.T) {
	runWithCluster(t, 3, 5, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.kill(followers[1])
		c.blockWitnesses(leader)
		waitForOutcome := c.startWrite(leader)
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, leader.getNode().TransferLeadership(t.Context(), followers[0].name))
		require.NotErrorIs(t, waitForOutcome(time.Second), errNoOutcome)
		c.waitForConvergence()
	})
}

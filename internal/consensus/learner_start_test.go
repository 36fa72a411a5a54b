package consensus_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// On 3 machines, a dead one takes a voter and 1 of 3 witnesses with it, which leaves no start quorum.
func TestNewMemberReplacesDeadVoterWithOnlyMostWitnesses(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		dead := c.members[0]
		c.kill(dead)
		c.killProcesses(c.witnesses[0])
		c.write(3)

		added := c.addMember()
		added.peers = c.listVoters()
		c.start(added)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, c.waitForLeader().getNode().AddMember(ctx, added.name))
		require.NoError(t, c.waitForLeader().getNode().RemoveMember(ctx, dead.name))
		c.write(3)
		c.waitForConvergence()
	})
}

// A voter may have forgotten a vote in a term that only the unreachable candidate and the witnesses know.
func TestVoterNeedsTheStartQuorumBesideARunningMajority(t *testing.T) {
	runWithCluster(t, 5, 3, func(_ *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		c.kill(followers[0])
		c.killProcesses(c.witnesses[0])
		c.restartOn(followers[1], disktest.New())
		c.write(3)
		c.requireUnavailable(followers[1])
		c.startWitness(c.witnesses[0])
		c.waitForConvergence()
	})
}

package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// The voters of an unapplied configuration count in R17.
func TestPromotionWithoutWitnessesCommitsOnlyOnceTheNewVoterHoldsIt(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader := c.waitForLeader()
		c.killProcesses(c.witnesses[:2]...)
		added := c.addMember()
		c.start(added)
		c.fabric.SetDelay(leader.name, added.name, 100*time.Millisecond)

		require.NoError(t, leader.getNode().AddMember(t.Context(), added.name))
		appliedIndex := leader.getNode().GetStatus().AppliedIndex
		report, err := consensuspb.MethodReport.Call(t.Context(), c.newRPCClient().GetPeer(added.name),
			&consensuspb.ReportRequest{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, report.Last.GetIndex(), appliedIndex)
	})
}

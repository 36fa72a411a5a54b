package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func (c *cluster) newRPCClient() *rpc.Client {
	client := rpc.NewClient(c.fabric.NewHost("operator"))
	c.t.Cleanup(client.Close)
	return client
}

// waive sends waiver to members, without the checks of the operator's command.
func (c *cluster) waive(members []*member, waiver *consensuspb.Waiver) {
	c.t.Helper()
	client := c.newRPCClient()
	for _, m := range members {
		report, err := consensuspb.MethodReport.Call(
			c.t.Context(), client.GetPeer(m.name), &consensuspb.ReportRequest{})
		require.NoError(c.t, err)
		waiver.StartId = report.StartId
		_, err = consensuspb.MethodWaive.Call(c.t.Context(), client.GetPeer(m.name), waiver)
		require.NoError(c.t, err)
	}
}

func abandon(members ...*member) *consensuspb.Waiver {
	waiver := &consensuspb.Waiver{}
	for _, m := range members {
		waiver.Abandoned = append(waiver.Abandoned, m.name)
	}
	return waiver
}

// loseLeaderAndWitnesses leaves writes that only the first of the returned followers holds.
func (c *cluster) loseLeaderAndWitnesses() (leader *member, followers []*member) {
	leader, followers = c.waitForRoles()
	c.fabric.Isolate(followers[1].name)
	c.write(5)
	c.killProcesses(append([]*process{&leader.process}, c.witnesses...)...)
	c.fabric.Heal()
	time.Sleep(time.Second)
	return leader, followers
}

func TestWaiverResumesFromTheMostAdvancedLog(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		gone, survivors := c.loseLeaderAndWitnesses()
		c.requireUnavailable(survivors...)
		require.Equal(t, 1, c.getMetric(survivors[0], "witness_majority_lost"))
		c.waive(survivors, abandon(gone))
		require.NoError(t, c.waitForLeader().getNode().RemoveMember(t.Context(), gone.name))
		time.Sleep(2 * consensuspb.WaiverDuration)
		c.waitForConvergence()
	})
}

func TestWaiverExpires(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		gone, survivors := c.loseLeaderAndWitnesses()
		c.waive(survivors, abandon(gone))
		c.waitForConvergence()
		time.Sleep(consensuspb.WaiverDuration)
		require.ErrorIs(t, c.startWrite(c.waitForLeader())(time.Second), errNoOutcome)
	})
}

func TestWaiverDoesNotCoverANewMemberAtTheSameAddress(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		gone, survivors := c.loseLeaderAndWitnesses()
		c.waive(survivors, abandon(gone))
		leader := c.waitForLeader()
		require.NoError(t, leader.getNode().RemoveMember(t.Context(), gone.name))
		c.restartOn(gone, disktest.New())
		require.NoError(t, leader.getNode().AddMember(t.Context(), gone.name))
		c.kill(gone)
		require.ErrorIs(t, c.startWrite(leader)(time.Second), errNoOutcome)
	})
}

func TestRestartedSurvivorCountsOnlyOnTheOperatorsWord(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		gone, survivors := c.loseLeaderAndWitnesses()
		c.restartOn(survivors[0], survivors[0].fs.Clone())
		waiver := abandon(gone)
		c.waive(survivors, waiver)
		c.requireUnavailable(survivors...)

		waiver.IsDiskCurrent = true
		c.waive(survivors, waiver)
		c.waitForConvergence()

		c.restartOn(survivors[0], survivors[0].fs.Clone())
		_, err := consensuspb.MethodWaive.Call(t.Context(), c.newRPCClient().GetPeer(survivors[0].name), waiver)
		require.ErrorContains(t, err, "has restarted")
	})
}

// The emptied survivor copies the lagging one's log, which lacks the writes, and then restarts with it.
func TestEmptiedSurvivorNeverCounts(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		gone, survivors := c.loseLeaderAndWitnesses()
		waiver := abandon(gone)
		waiver.IsDiskCurrent = true
		for _, getDisk := range []func() *disktest.FS{
			disktest.New, func() *disktest.FS { return survivors[0].fs.Clone() },
		} {
			c.restartOn(survivors[0], getDisk())
			c.waive(survivors, waiver)
			c.requireUnavailable(survivors...)
			require.NotZero(t, survivors[0].getNode().GetStatus().AppliedIndex)
		}
	})
}

func TestEmptySurvivorCatchesUpBesideAnIntactMajority(t *testing.T) {
	runWithCluster(t, 5, 3, func(t *testing.T, c *cluster) {
		gone, survivors := c.loseLeaderAndWitnesses()
		c.restartOn(survivors[0], disktest.New())
		c.waive(survivors, abandon(gone))
		c.waitForConvergence()
	})
}

func TestSurvivingWitnessOverrulesAFalseAssertion(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		earlier := followers[0].fs.Clone()
		gone, survivors := c.loseLeaderAndWitnesses()
		c.restartOn(survivors[0], earlier)
		c.startWitness(c.witnesses[0])
		waiver := abandon(gone)
		waiver.IsDiskCurrent = true
		c.waive(survivors, waiver)
		c.requireUnavailable(survivors...)
	})
}

package consensus_test

import (
	"fmt"
	"testing"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func loseLeaderAndTwoWitnesses(t *testing.T, c *cluster) {
	t.Helper()
	c.kill(c.waitForLeader())
	c.killProcesses(c.witnesses[:2]...)
	c.waitForConvergence()
}

func TestFourWitnessesSurviveLossOfLeaderAndTwo(t *testing.T) {
	runWithCluster(t, 3, 4, loseLeaderAndTwoWitnesses)
}

func TestThreeWitnessesSurviveLossOfLeaderAndTwo(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A cluster of 3 volumes needs an operator after losing 2 and a coordinator", Failure: "a write succeeds",
	})
	runWithCluster(t, 3, 3, loseLeaderAndTwoWitnesses)
}

// That is the loss of one of 3 failure domains and one more volume, in a cluster of 6 to 8 volumes.
func TestSixWitnessesSurviveLossOfLeaderAndThree(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "A cluster of 6 to 8 volumes in 3 racks needs an operator after losing a rack and a witness",
		Failure: "a write succeeds",
	})
	runWithCluster(t, 3, 6, func(t *testing.T, c *cluster) {
		c.killProcesses(c.witnesses[2])
		loseLeaderAndTwoWitnesses(t, c)
	})
}

func TestAllMembersRestartAfterLossOfTwoOfThreeWitnesses(t *testing.T) {
	runWithCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.kill(c.members...)
		c.killProcesses(c.witnesses[:2]...)
		c.start(c.members...)
		c.waitForConvergence()
	})
}

// A restore may have fenced the other 3.
func TestRestartedMembersWaitWhileOnlyTwoOfFiveWitnessesAnswer(t *testing.T) {
	runWithCluster(t, 3, 5, func(_ *testing.T, c *cluster) {
		c.kill(c.members...)
		c.killProcesses(c.witnesses[:3]...)
		c.start(c.members...)
		c.requireUnavailable(c.members...)
		c.startWitness(c.witnesses[0])
		c.waitForConvergence()
	})
}

// requireWitnessedCommitSurvives commits on 2 members and the first recordCount witnesses. One of those members and
// the first oldCount witnesses then return on old disks, while the other holders of the commit are down.
func requireWitnessedCommitSurvives(t *testing.T, witnessCount, recordCount, oldCount int) {
	runWithCluster(t, 3, witnessCount, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		reverted := append([]*process{&followers[0].process}, c.witnesses[:oldCount]...)
		var oldProcesses []process
		for _, p := range reverted {
			oldProcesses = append(oldProcesses, process{fs: p.fs.Crash(nil)})
		}
		c.kill(followers[1])
		c.killProcesses(c.witnesses[recordCount:]...)
		c.write(3)
		c.kill(c.members...)
		c.killProcesses(c.witnesses...)
		for index, p := range reverted {
			p.fs = oldProcesses[index].fs
		}
		for index, witness := range c.witnesses {
			if index < oldCount || index >= recordCount {
				c.startWitness(witness)
			}
		}
		c.start(followers...)
		c.requireUnavailable(followers...)
		c.start(leader)
		c.startWitness(c.witnesses[oldCount])
		c.waitForConvergence()
	})
}

func TestCommitOnTwoOfFourWitnessesSurvivesOldMemberDisk(t *testing.T) {
	requireWitnessedCommitSurvives(t, 4, 2, 0)
}

func TestCommitOnFourOfSixWitnessesSurvivesOldMemberAndWitnessDisks(t *testing.T) {
	requireWitnessedCommitSurvives(t, 6, 4, 1)
}

func TestCommitOnThreeOfFiveWitnessesSurvivesOldMemberAndWitnessDisks(t *testing.T) {
	requireWitnessedCommitSurvives(t, 5, 3, 1)
}

func TestCommitOnTwoOfThreeWitnessesSurvivesOldMemberAndWitnessDisks(t *testing.T) {
	requireWitnessedCommitSurvives(t, 3, 2, 1)
}

func TestCommitOnTwoOfFourWitnessesSurvivesOldMemberAndWitnessDisks(t *testing.T) {
	requireWitnessedCommitSurvives(t, 4, 2, 1)
}

func TestCommitOnFourOfSevenWitnessesSurvivesOldMemberAndWitnessDisks(t *testing.T) {
	requireWitnessedCommitSurvives(t, 7, 4, 1)
}

func TestRestartWithoutOneMemberNeedsExactlyTheStartQuorum(t *testing.T) {
	for witnessCount, startQuorum := range map[int]int{3: 3, 4: 4, 5: 4, 6: 4, 7: 5, 8: 5, 9: 6, 12: 7} {
		t.Run(fmt.Sprint(witnessCount), func(t *testing.T) {
			t.Parallel()
			runWithCluster(t, 3, witnessCount, func(_ *testing.T, c *cluster) {
				c.write(3)
				c.kill(c.members...)
				c.killProcesses(c.witnesses[startQuorum-1:]...)
				c.start(c.members[1:]...)
				c.requireUnavailable(c.members[1:]...)
				c.startWitness(c.witnesses[startQuorum-1])
				c.waitForConvergence()
			})
		})
	}
}

func TestEmptyMemberNeedsOnlyMostWitnessesIfEveryMemberAnswers(t *testing.T) {
	runWithCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.write(3)
		c.kill(c.members...)
		c.killProcesses(c.witnesses[0])
		c.members[0].fs = disktest.New()
		c.start(c.members...)
		c.waitForConvergence()
	})
}

// The follower leaves Raft to copy the log, but its process has lost no state.
func TestLaggingFollowerNeedsOnlyMostWitnessesToCatchUp(t *testing.T) {
	runWithCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		c.fabric.Isolate(followers[0].name)
		c.write(200)
		c.killProcesses(&followers[1].process, c.witnesses[0])
		c.fabric.Heal()
		c.waitForConvergence()
	})
}

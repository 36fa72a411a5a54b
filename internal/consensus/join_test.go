package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// diskLosses returns a member's disk after a loss, given an earlier copy of it.
var diskLosses = map[string]func(earlier *disktest.FS) *disktest.FS{
	"old":   func(earlier *disktest.FS) *disktest.FS { return earlier },
	"empty": func(*disktest.FS) *disktest.FS { return disktest.New() },
}

func TestPowerLossOfAllNodes(t *testing.T) {
	for _, memberCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			runWithCluster(t, memberCount, 3, func(_ *testing.T, c *cluster) {
				c.write(20)
				c.kill(c.members...)
				c.killProcesses(c.witnesses...)
				// Only a witness can tell that no restore has replaced the cluster meanwhile.
				c.start(c.members...)
				c.requireUnavailable(c.members...)
				if memberCount == 1 {
					// A sole voter needs most of them, because its disk may precede the addition of others.
					c.startWitness(c.witnesses[0])
					c.requireUnavailable(c.members...)
				}
				// With all coordinators up, neither the start nor the election needs their registers.
				c.witnesses[1].fs = disktest.New()
				c.startWitness(c.witnesses[1])
				c.waitForConvergence()

				c.kill(c.members...)
				c.killProcesses(c.witnesses...)
				c.start(c.members...)
				c.waive(c.members, &consensuspb.Waiver{})
				c.waitForConvergence()
			})
		})
	}
}

func TestKillTwoOfThreeAndRestartOne(t *testing.T) {
	for name, order := range map[string][2]int{
		"leader returns": {0, 1}, "leader stays down": {1, 0}, "leader survives": {1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
				leader, followers := c.waitForRoles()
				roles := append([]*member{leader}, followers...)
				c.write(20)
				c.kill(roles[order[0]], roles[order[1]])
				time.Sleep(3 * time.Second)
				c.requireUnavailable(c.listRunningMembers()...)
				c.start(roles[order[0]])
				c.waitForConvergence()
			})
		})
	}
}

// destroyTwoMembersAndWitnesses commits writes on bare majorities, cuts the power of all 5 members, and starts 3 of
// them. Two of the members and two of the witnesses that hold the writes stay down.
func (c *cluster) destroyTwoMembersAndWitnesses() (destroyed, survivors []*member) {
	leader, followers := c.waitForRoles()
	for _, isolated := range append(slices.Clone(c.witnesses[len(c.witnesses)-2:]),
		&followers[2].process, &followers[3].process) {
		c.fabric.Isolate(isolated.name)
	}
	c.write(20)
	c.kill(c.members...)
	c.killProcesses(c.witnesses[:2]...)
	c.fabric.Heal()
	c.start(followers[1:]...)
	return []*member{leader, followers[0]}, followers[1:]
}

func TestTwoOfFiveCoordinatorsAndTwoOfSixWitnessesDestroyed(t *testing.T) {
	runWithCluster(t, 5, 6, func(_ *testing.T, c *cluster) {
		destroyed, _ := c.destroyTwoMembersAndWitnesses()
		c.waitForConvergence()

		for _, m := range destroyed {
			c.restartOn(m, disktest.New())
		}
		c.waitForConvergence()
	})
}

// The survivors cannot tell this from old disks of the one member and the one witness that know of the writes.
func TestTwoOfFiveCoordinatorsAndWitnessesDestroyedLoseNothingAfterWaiver(t *testing.T) {
	runWithCluster(t, 5, 5, func(t *testing.T, c *cluster) {
		destroyed, survivors := c.destroyTwoMembersAndWitnesses()
		c.requireUnavailable(survivors...)

		waiver := abandon(destroyed...)
		waiver.IsDiskCurrent = true
		c.waive(survivors, waiver)
		for _, m := range destroyed {
			require.NoError(t, c.waitForLeader().getNode().RemoveMember(t.Context(), m.name))
		}
		c.waitForConvergence()

		for _, m := range destroyed {
			c.restartOn(m, disktest.New())
			require.NoError(t, c.waitForLeader().getNode().AddMember(t.Context(), m.name))
		}
		c.waitForConvergence()
	})
}

func TestMemberRejoinsAfterDiskLoss(t *testing.T) {
	for name, loseDisk := range diskLosses {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
				leader, followers := c.waitForRoles()
				term := leader.getNode().GetStatus().Term
				for _, m := range append(followers, leader) {
					require.Equal(t, term, c.waitForLeader().getNode().GetStatus().Term,
						"a follower's restart caused an election")
					earlier := m.fs.Clone()
					c.write(20)
					c.restartOn(m, loseDisk(earlier))
					c.waitForConvergence()
				}
			})
		})
	}
}

func TestFollowerRestartsWithoutElectionWhileAnotherIsDown(t *testing.T) {
	runWithCluster(t, 5, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		term := leader.getNode().GetStatus().Term
		c.kill(followers[0])
		c.write(20)
		c.restartOn(followers[1], disktest.New())
		c.waitForConvergence()
		require.Equal(t, term, c.waitForLeader().getNode().GetStatus().Term)
	})
}

// Plain Raft loses the writes here: they commit on two members, and one of those forgets them and meets the third.
func TestLostDiskAndLaggingMemberFormNoMajority(t *testing.T) {
	witnessChanges := map[string]func(*testing.T, *cluster){
		"unchanged": func(_ *testing.T, c *cluster) { c.write(5) },
		"replaced": func(t *testing.T, c *cluster) {
			added := []*process{c.addWitness(), c.addWitness(), c.addWitness()}
			require.NoError(t, c.waitForLeader().getNode().SetWitnesses(t.Context(), describeWitnesses(added)))
			c.write(5)
		},
		"one lagging, one empty, one down": func(_ *testing.T, c *cluster) {
			c.killProcesses(c.witnesses[0])
			c.write(5)
			c.killProcesses(c.witnesses...)
			c.witnesses[1].fs = disktest.New()
			c.startWitness(c.witnesses[0])
			c.startWitness(c.witnesses[1])
		},
		"one lagging, one old": func(_ *testing.T, c *cluster) {
			c.killProcesses(c.witnesses[0])
			earlier := c.witnesses[1].fs.Clone()
			c.write(5)
			c.killProcesses(c.witnesses[1])
			c.witnesses[1].fs = earlier
			c.startWitness(c.witnesses[0])
			c.startWitness(c.witnesses[1])
		},
	}
	for lossName, loseDisk := range diskLosses {
		for changeName, writeAndChangeWitnesses := range witnessChanges {
			t.Run(lossName+"/"+changeName, func(t *testing.T) {
				runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
					leader, followers := c.waitForRoles()
					earlier := followers[0].fs.Clone()
					c.kill(followers[1])
					writeAndChangeWitnesses(t, c)
					c.fabric.Isolate(leader.name)
					c.restartOn(followers[0], loseDisk(earlier))
					c.start(followers[1])
					c.requireUnavailable(followers...)
					c.fabric.Heal()
					c.waitForConvergence()
				})
			})
		}
	}
}

func TestForgottenAcknowledgmentCommitsNothing(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		earlier := followers[0].fs.Clone()
		for _, name := range []string{followers[1].name, "w1", "w2", "w3"} {
			c.fabric.Block(leader.name, name)
		}
		waitForOutcome := c.startWrite(leader)
		time.Sleep(50 * time.Millisecond)

		// The leader holds an acknowledgment and waits only for the witnesses, while its sender starts without it.
		require.NoError(t, leader.listener.Close())
		c.restartOn(followers[0], earlier)
		time.Sleep(100 * time.Millisecond)
		for _, witness := range c.witnesses {
			c.fabric.Unblock(leader.name, witness.name)
		}
		require.ErrorIs(t, waitForOutcome(time.Minute), consensus.ErrOutcomeUnknown)
	})
}

func TestWithoutWitnessesAStartWaitsForEveryMember(t *testing.T) {
	runWithCluster(t, 3, 0, func(_ *testing.T, c *cluster) {
		c.kill(c.members[0])
		c.write(5)
		c.kill(c.members...)
		c.start(c.members[1:]...)
		c.requireUnavailable(c.members...)
		c.start(c.members[0])
		c.waitForConvergence()
	})
}

func TestCommitNeedsEveryVoterOrTheWitnesses(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.killProcesses(c.witnesses[:2]...)
		require.NoError(t, c.startWrite(leader)(time.Second))
		c.kill(followers[0])
		waitForOutcome := c.startWrite(leader)
		require.ErrorIs(t, waitForOutcome(10*time.Second), errNoOutcome)
		// Reads continue, except for those that the overdue entry can change.
		writtenScope := consensus.Scope(fmt.Sprint(c.commandCount.Load())[0])
		for _, m := range []*member{leader, followers[1]} {
			measureRead(t, m, writtenScope+1)
			result := make(chan error, 1)
			m.getNode().StartRead(writtenScope, func(err error) { result <- err })
			require.ErrorIs(t, <-result, consensus.ErrUnavailable)
			require.ErrorIs(t, c.readWithin(m, time.Second), consensus.ErrUnavailable)
		}
		c.startWitness(c.witnesses[0])
		require.NoError(t, waitForOutcome(time.Second))
	})
}

func TestElectionNeedsEveryVoterOrTheWitnesses(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.killProcesses(c.witnesses[0], c.witnesses[1], &leader.process)
		time.Sleep(10 * time.Second)
		require.Empty(t, followers[0].getNode().GetStatus().LeaderAddress)
		c.startWitness(c.witnesses[0])
		c.waitForConvergence()
	})
}

func TestWitnessWithALostRegisterCountsAgain(t *testing.T) {
	runWithCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		for _, witness := range c.witnesses {
			c.killProcesses(witness)
			witness.fs = disktest.New()
			c.startWitness(witness)
		}
		time.Sleep(10 * time.Second)
		c.kill(c.waitForLeader())
		c.waitForConvergence()
	})
}

func TestWipedMemberHasNoVoteLeftInTheFloorsTerm(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.restartOn(followers[0], disktest.New())
		c.waitForConvergence()
		log, err := raftlog.Open(followers[0].fs.Crash(nil), "/raft/log", logRetentionBytes)
		require.NoError(t, err)
		require.Equal(t, leader.getNode().GetStatus().Term, log.GetState().Term)
		require.NotZero(t, log.GetState().Vote)
	})
}

func TestWitnessesExposeTheLossOfAMajority(t *testing.T) {
	runWithCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.kill(followers[1])
		c.write(5)
		c.kill(c.members...)
		c.killProcesses(c.witnesses...)
		leader.fs, followers[0].fs = disktest.New(), disktest.New()
		c.start(c.members...)
		c.requireUnavailable(c.members...)
		for _, witness := range c.witnesses {
			c.startWitness(witness)
		}
		c.requireUnavailable(c.members...)
	})
}

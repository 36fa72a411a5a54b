package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
)

// measureRead returns the duration of a successful read on the fake clock.
func measureRead(t *testing.T, m *member, scope consensus.Scope) time.Duration {
	t.Helper()
	startTime, result := time.Now(), make(chan error, 1)
	m.getNode().StartRead(scope, func(err error) { result <- err })
	require.NoError(t, <-result)
	return time.Since(startTime)
}

func TestReadTakesOneRoundTripOnEveryMember(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		runWithCluster(t, memberCount, 3, func(t *testing.T, c *cluster) {
			for _, m := range c.members {
				require.Equal(t, 2*networkDelay, measureRead(t, m, consensus.WholeState), m.name)
			}
		})
	}
}

func TestReadWaitsOnlyForWritesToItsScope(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		machine := followers[0].getNode().machine
		machine.applyDelay.Store(int64(100 * time.Millisecond))
		for _, readsWholeState := range []bool{false, true} {
			c.write(1)
			scope := consensus.Scope(fmt.Sprint(c.commandCount.Load())[0])
			measureRead(t, followers[0], scope+1)
			require.NotEqual(t, c.history.getCommands(), machine.getState().Commands)
			if readsWholeState {
				scope = consensus.WholeState
			}
			measureRead(t, followers[0], scope)
			require.Equal(t, c.history.getCommands(), machine.getState().Commands)
		}
	})
}

func TestFollowerOfLeaderInMinorityServesNoRead(t *testing.T) {
	runWithCluster(t, 5, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		c.kill(followers[1:]...)
		require.ErrorIs(t, c.readWithin(followers[0], time.Minute), consensus.ErrUnavailable)
	})
}

func TestRestartedMemberHasNoValidPositionUntilItsLogIsApplied(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		restarted := followers[0]
		for _, follower := range followers {
			c.fabric.Block(follower.name, leader.name)
		}
		require.ErrorIs(t, c.startWrite(leader)(10*networkDelay), errNoOutcome)
		scope := consensus.Scope(fmt.Sprint(c.commandCount.Load())[0])
		c.kill(leader, restarted)
		c.start(restarted)
		c.waitUntil("the scope has a valid position", func() bool {
			return restarted.getNode().GetValidPosition(scope) != nil
		})
		require.Contains(t, restarted.getNode().machine.getState().Commands, fmt.Sprint(c.commandCount.Load()))
	})
}

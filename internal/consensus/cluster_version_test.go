package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

var firstRelease = consensus.VersionLimits{Supported: new(protocol.ClusterVersion0)}

func (c *cluster) raiseVersion(version protocol.ClusterVersion) error {
	node := c.waitForLeader().getNode()
	return node.RaiseClusterVersion(c.t.Context(), node.leaderTerm.Load(), version)
}

// requireVersion verifies that every running member has reached version, and that all did so at the same index.
func (c *cluster) requireVersion(version protocol.ClusterVersion) (firstIndexes []uint64) {
	c.t.Helper()
	c.waitForConvergence()
	firstIndexes = c.waitForLeader().getNode().machine.getState().VersionIndexes
	for _, m := range c.listRunningMembers() {
		state := m.getNode().machine.getState()
		require.Equal(c.t, version, m.getNode().GetStatus().ClusterVersion, m.name)
		require.Equal(c.t, version, state.Applied.ClusterVersion, m.name)
		require.Equal(c.t, firstIndexes, state.VersionIndexes, m.name)
	}
	return firstIndexes
}

func TestNewClusterHasHighestVersionFromFirstEntry(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		require.Equal(t, []uint64{1, 1, 1}, c.requireVersion(protocol.SupportedClusterVersion))
		require.ErrorIs(t, c.raiseVersion(protocol.ClusterVersion0), consensus.ErrChangeRefused)
		require.ErrorContains(t, c.raiseVersion(protocol.SupportedClusterVersion+1),
			"supports cluster version 3, not 4")
	})
}

func TestRaiseNeedsEveryMember(t *testing.T) {
	runWithStoppedCluster(t, 3, func(t *testing.T, c *cluster) {
		old := c.members[2]
		old.versions = firstRelease
		c.start(c.members...)
		c.requireVersion(protocol.ClusterVersion0)
		require.ErrorContains(t, c.raiseVersion(protocol.ClusterVersion1), "c3 supports cluster version 0, not 1")

		old.versions = consensus.VersionLimits{}
		c.restartOn(old, old.fs)
		c.waitForConvergence()
		c.kill(old)
		time.Sleep(time.Second)
		require.ErrorContains(t, c.raiseVersion(protocol.ClusterVersion1), "c3 does not respond")

		c.start(old)
		c.requireVersion(protocol.ClusterVersion0)
		time.Sleep(time.Second)
		leader := c.waitForLeader()
		term := leader.getNode().leaderTerm.Load()
		require.ErrorIs(t, leader.getNode().RaiseClusterVersion(t.Context(), term-1, 1), consensus.ErrNotLeader)
		writesDone := make(chan struct{})
		go func() {
			defer close(writesDone)
			for range 50 {
				c.startWrite(leader)
				time.Sleep(networkDelay / 2)
			}
		}()
		require.NoError(t, c.raiseVersion(protocol.ClusterVersion1))
		require.NoError(t, c.raiseVersion(protocol.ClusterVersion1))
		<-writesDone
		expected := c.requireVersion(protocol.ClusterVersion1)

		c.kill(c.members...)
		old.fs = disktest.New()
		c.start(c.members...)
		require.Equal(t, expected, c.requireVersion(protocol.ClusterVersion1))
	})
}

func TestMemberWithoutClusterVersionStopsAndIsNotAdded(t *testing.T) {
	runWithStoppedCluster(t, 3, func(t *testing.T, c *cluster) {
		c.members[0].versions.Initial = new(protocol.ClusterVersion0)
		c.start(c.members...)
		c.requireVersion(protocol.ClusterVersion0)
		time.Sleep(time.Second)
		require.NoError(t, c.raiseVersion(protocol.ClusterVersion1))
		leader, followers := c.waitForRoles()

		added := c.addMember()
		added.versions = firstRelease
		c.start(added)
		err := leader.getNode().AddMember(t.Context(), added.name)
		require.ErrorContains(t, err, "c4 supports cluster version 0, not 1")
		require.Len(t, leader.getNode().GetStatus().Members, 3)

		followers[0].versions = firstRelease
		c.restartOn(followers[0], disktest.New())
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, followers[0].shutDown(), "cluster version is 1, but this release supports at most 0")
	})
}

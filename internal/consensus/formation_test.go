package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestFormationWaitsForEveryMember(t *testing.T) {
	runWithStoppedCluster(t, 3, func(t *testing.T, c *cluster) {
		c.start(c.members[:2]...)
		c.requireUnavailable(c.members[:2]...)
		require.Zero(t, c.members[0].getNode().GetStatus().ClusterID)
		c.start(c.members[2])
		c.waitForConvergence()
	})
}

// startScriptedMember makes m report each of clusterIDs once, and the last one from then on.
func (c *cluster) startScriptedMember(m *member, clusterIDs ...protocol.ClusterID) {
	var reportCount atomic.Int64
	c.startProcess(&m.process, func(_ *rpc.Client, server *rpc.Server) func(context.Context) error {
		consensuspb.MethodReport.Handle(server,
			func(context.Context, *consensuspb.ReportRequest) (*consensuspb.Report, error) {
				clusterID := clusterIDs[min(int(reportCount.Add(1)), len(clusterIDs))-1]
				return &consensuspb.Report{
					Address: m.name, Cluster: &consensuspb.Cluster{ClusterId: clusterID, InitialMembers: m.peers},
				}, nil
			})
		return func(ctx context.Context) error {
			<-ctx.Done()
			return nil
		}
	})
}

func TestMemberAdoptsSecondIDOfFounderThatWasWipedDuringFormation(t *testing.T) {
	runWithStoppedCluster(t, 3, func(t *testing.T, c *cluster) {
		c.startScriptedMember(c.members[0], 1, 0, 2)
		c.startScriptedMember(c.members[2], 1, 1, 2)
		c.start(c.members[1])
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 2, c.members[1].getNode().GetStatus().ClusterID)
	})
}

func TestNoClusterFormsWhileAVolumeNamesOne(t *testing.T) {
	runWithStoppedCluster(t, 3, func(t *testing.T, c *cluster) {
		c.start(c.members...)
		time.Sleep(600 * time.Millisecond)
		c.volumeClusterID.Store(7)
		c.requireUnavailable(c.members...)
		require.Zero(t, c.members[0].getNode().GetStatus().ClusterID)
	})
}

func TestNoClusterFormsWithAnEvenMemberCount(t *testing.T) {
	runWithStoppedCluster(t, 2, func(t *testing.T, c *cluster) {
		c.start(c.members...)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, errors.Join(c.members[0].shutDown(), c.members[1].shutDown()),
			"1, 3 or 5 coordinators")
	})
}

func TestJoiningNodeNeverFormsACluster(t *testing.T) {
	runWithStoppedCluster(t, 1, func(t *testing.T, c *cluster) {
		added := c.addMember()
		c.start(added)
		c.requireUnavailable(added)
		require.Zero(t, added.getNode().GetStatus().ClusterID)
	})
}

func TestInterruptedFormationResumes(t *testing.T) {
	for wipedIndex := range 3 {
		t.Run(fmt.Sprint(wipedIndex), func(t *testing.T) {
			runWithStoppedCluster(t, 3, func(_ *testing.T, c *cluster) {
				c.start(c.members...)
				resume := c.members[2].fs.Stall()
				c.waitUntil("two members have recorded the ID", func() bool {
					return c.members[1].getNode().GetStatus().ClusterID != 0
				})
				c.requireUnavailable(c.members...)
				time.AfterFunc(time.Millisecond, resume)
				c.kill(c.members...)
				c.members[wipedIndex].fs = disktest.New()
				c.start(c.members...)
				c.waitForConvergence()
			})
		})
	}
}

func TestDataDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	runWithCluster(t, 3, 0, func(t *testing.T, c *cluster) {
		c.kill(c.members...)
		foreignDisk := c.members[0].fs
		c.history = history{leaders: map[uint64]string{}}
		c.commandCount.Store(0)
		for _, m := range c.members {
			c.restartOn(m, disktest.New())
		}
		c.waitForConvergence()

		c.restartOn(c.members[0], foreignDisk)
		time.Sleep(time.Second)
		require.ErrorContains(t, c.members[0].shutDown(), "/raft belongs to another cluster")
		c.waitForConvergence()
	})
}

func TestOpenRefusesAnInvalidConfig(t *testing.T) {
	runWithCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		for expected, peers := range map[string][]string{
			"must not be empty":                nil,
			"duplicate address":                {"a", "a", "b"},
			"belongs to the coordinator at c1": {"a"},
		} {
			_, err := consensus.Open(consensus.Config{
				FS: c.members[0].fs.Clone(), Directory: "/raft", Address: "a", Peers: peers,
			})
			require.ErrorContains(t, err, expected)
		}
	})
}

package consensus_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

// markedTerm is the term of every test mark, so marks with different term IDs conflict.
const markedTerm = 1000

func setTermID(termID uint64, members ...*member) {
	for _, m := range members {
		m.getNode().machine.mark.Store(&consensuspb.AppliedMark{Term: markedTerm, TermId: termID, Index: 1})
	}
}

// requireExit waits until m has ended its Raft loop, and requires that it has stopped because of a rollback.
func (c *cluster) requireExit(m *member) {
	time.Sleep(5 * time.Second)
	require.ErrorContains(c.t, m.shutDown(), "the other coordinators were rolled back")
}

func TestReadRoundIgnoresRepliesOfAnotherHistory(t *testing.T) {
	for name, isLeader := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
				reader, followers := c.waitForRoles()
				if !isLeader {
					reader = followers[0]
				}
				setTermID(1, c.members...)
				require.NoError(t, c.readWithin(reader, time.Second))

				// The round takes one round trip. The exit needs a Raft message and a further round trip.
				setTermID(2, reader)
				require.Error(t, c.readWithin(reader, time.Second))
				c.requireExit(reader)
			})
		})
	}
}

func TestHasMajorityHistoryIsFalseForTheOnlyMemberOfAHistory(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		survivor := followers[0]
		setTermID(1, c.members...)
		require.True(t, survivor.getNode().HasMajorityHistory(t.Context()))

		setTermID(2, survivor)
		require.False(t, survivor.getNode().HasMajorityHistory(t.Context()))
		require.True(t, leader.getNode().HasMajorityHistory(t.Context()))
		c.requireExit(survivor)
	})
}

// A fork that kept leading would receive the heartbeats of the majority's volumes.
func TestSoleVoterWithoutWitnessesEndsItsTermAtHeartbeatOfAnotherHistory(t *testing.T) {
	runWithStoppedCluster(t, 1, func(t *testing.T, c *cluster) {
		c.start(c.members...)
		fork := c.waitForLeader()
		setTermID(1, fork)
		term := fork.getNode().leaderTerm.Load()

		const sender = "later-leader"
		encoded, err := proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), Term: &term,
			From: new(xxh3.HashString(sender)>>1 + 1), To: new(xxh3.HashString(fork.name)>>1 + 1),
		})
		require.NoError(t, err)
		c.startProcess(&c.addMember().process, func(client *rpc.Client, _ *rpc.Server) func(context.Context) error {
			require.NoError(t, consensuspb.MethodRaft.Send(client.GetPeer(fork.name), &consensuspb.RaftMessage{
				ClusterId: fork.getNode().GetClusterID(), Sender: sender, Message: encoded,
				Mark: &consensuspb.AppliedMark{Term: markedTerm, TermId: 2, Index: 1},
			}, nil))
			return func(ctx context.Context) error {
				<-ctx.Done()
				return nil
			}
		})
		time.Sleep(time.Second)
		require.NotEqual(t, term, fork.getNode().leaderTerm.Load())
	})
}

func TestPrecedingTermOmitsOnlyTermsWithoutEntries(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		for range 2 {
			node := c.waitForLeader().getNode()
			expected := node.leaderTerm.Load()
			require.NoError(t, node.RaiseTerm(t.Context(), expected+5))
			c.waitForConvergence()
			term := c.waitForLeader().getNode().leaderTerm.Load()
			for _, m := range c.members {
				precedingTerm, ok := m.getNode().FindPrecedingTerm(term)
				require.True(t, ok)
				require.Equal(t, expected, precedingTerm)
				_, ok = m.getNode().FindPrecedingTerm(term + 1)
				require.False(t, ok)
			}
		}
	})
}

// isContradictedBy reports whether m finds that another entry at position belongs to another history.
func (c *cluster) isContradictedBy(m *member, position *consensuspb.LogPosition) bool {
	caller := &c.addMember().process
	var client *rpc.Client
	c.startProcess(caller, func(started *rpc.Client, _ *rpc.Server) func(context.Context) error {
		client = started
		return func(ctx context.Context) error {
			<-ctx.Done()
			return nil
		}
	})
	defer c.killProcesses(caller)
	report, err := consensuspb.MethodReport.Call(c.t.Context(), client.GetPeer(m.name), &consensuspb.ReportRequest{
		ClusterId: m.getNode().GetClusterID(),
		LastEntry: &consensuspb.EntryDigest{Term: position.Term, Index: position.Index, Checksum: 1},
	})
	require.NoError(c.t, err)
	return report.HasDiverged
}

func openLogCopy(t *testing.T, m *member) *raftlog.Log {
	log, err := raftlog.Open(m.fs.Crash(nil), "/raft/log", logRetentionBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func TestLastEntryOfCheckpointIsCompared(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		lagging := followers[0]
		c.kill(lagging)
		c.overflowLog()
		c.start(lagging)
		c.waitForConvergence()
		state := openLogCopy(t, lagging).GetState()
		require.Equal(t, state.FirstIndex-1, state.LastIndex, "the log has entries after the checkpoint")
		position := &consensuspb.LogPosition{Term: state.LastTerm, Index: state.LastIndex}
		require.True(t, c.isContradictedBy(lagging, position))

		c.kill(lagging)
		c.start(lagging)
		c.waitForConvergence()
		require.True(t, c.isContradictedBy(lagging, position), "after a restart")
	})
}

func TestEntryBeforeTheTailIsComparedAfterRestart(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		restarted := followers[0]
		c.write(100)
		c.waitForConvergence()
		require.NoError(t, restarted.getNode().machine.Flush())
		c.kill(restarted)
		log := openLogCopy(t, restarted)
		baseIndex := log.FindTailIndex(logRetentionBytes/16) - 1
		baseTerm, _ := log.GetTerm(baseIndex)
		c.start(restarted)
		c.waitForConvergence()
		require.True(t, c.isContradictedBy(restarted, &consensuspb.LogPosition{Term: baseTerm, Index: baseIndex}))
	})
}

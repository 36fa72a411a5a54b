package consensus_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// overflowLog writes until the first entries are compacted.
func (c *cluster) overflowLog() {
	for range 40 {
		leader := c.waitForLeader()
		for range logRetentionBytes / commandBytes / 32 {
			c.startWrite(leader)
		}
		c.write(1)
	}
	time.Sleep(time.Second)
}

// observeCheckpointReads calls observe before m reads a file of the checkpoint that it offers.
func observeCheckpointReads(m *member, observe func(fs *disktest.FS, path string)) {
	fs := m.fs
	fs.SetInjector(func(operation disktest.Operation) error {
		if operation.Kind == disktest.Read && strings.Contains(operation.Path, "checkpoint-out") {
			observe(fs, operation.Path)
		}
		return nil
	})
}

func hasOutgoingCheckpoint(m *member) bool {
	_, err := m.fs.Stat("/raft/checkpoint-out")
	return err == nil
}

func TestFollowerCatchesUpWithoutElection(t *testing.T) {
	lags := map[string]struct {
		write           func(*cluster)
		checkpointCount int
	}{
		"memory":     {write: func(c *cluster) { c.write(10) }},
		"log":        {write: func(c *cluster) { c.write(300) }},
		"checkpoint": {write: (*cluster).overflowLog, checkpointCount: 1},
	}
	for lagName, lag := range lags {
		for faultName, isRestart := range map[string]bool{"partition": false, "restart": true} {
			t.Run(lagName+"/"+faultName, func(t *testing.T) {
				runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
					leader, followers := c.waitForRoles()
					term, lagging := leader.getNode().GetStatus().Term, followers[0]
					c.fabric.Isolate(lagging.name)
					lag.write(c)
					c.fabric.ResetConnections(lagging.name)
					if isRestart {
						c.kill(lagging)
						c.start(lagging)
					}
					c.fabric.Heal()
					c.waitForConvergence()

					require.Equal(t, lag.checkpointCount, c.getMetric(lagging, "checkpoints_restored_total"))
					require.Equal(t, term, leader.getNode().GetStatus().Term)
					require.False(t, hasOutgoingCheckpoint(leader))
					require.LessOrEqual(t, c.getMetric(leader, "log_bytes"), logRetentionBytes*9/8)
					time.Sleep(2 * time.Minute)
					require.False(t, hasOutgoingCheckpoint(followers[1]))
				})
			})
		}
	}
}

func TestLargeStateExtendsTheLogRetention(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		for _, m := range c.members {
			m.getNode().machine.stateBytes.Store(256 * logRetentionBytes)
		}
		leader, followers := c.waitForRoles()
		c.kill(followers[0])
		c.overflowLog()
		c.start(followers[0])
		c.waitForConvergence()
		require.Zero(t, c.getMetric(followers[0], "checkpoints_restored_total"))
		for range 4 {
			c.overflowLog()
		}
		require.LessOrEqual(t, c.getMetric(leader, "log_bytes"), 4*logRetentionBytes)
	})
}

func TestEmptyMemberPrefersACheckpointToALongLog(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.logRetentionBytes *= 16
		c.kill(c.members...)
		c.start(c.members...)
		c.overflowLog()
		c.overflowLog()
		_, followers := c.waitForRoles()
		c.restartOn(followers[0], disktest.New())
		c.waitForConvergence()
		require.Equal(t, 1, c.getMetric(followers[0], "checkpoints_restored_total"))
	})
}

func TestEmptyMemberCopiesACheckpointWithoutALeader(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.overflowLog()
		c.kill(c.members...)
		c.start(c.members[0])
		c.restartOn(c.members[1], disktest.New())
		c.waitForConvergence()
		require.Equal(t, 1, c.getMetric(c.members[1], "checkpoints_restored_total"))
	})
}

func TestCheckpointTransferResumesAfterARestart(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		c.overflowLog()
		var readCount atomic.Int32
		observeCheckpointReads(followers[1], func(*disktest.FS, string) {
			time.Sleep(time.Duration(readCount.Add(1)) * time.Second)
		})
		c.restartOn(followers[0], disktest.New())
		c.waitUntil("all files are in transit", func() bool {
			return int(readCount.Load()) == len(checkpointFileNames)
		})
		time.Sleep(2500 * time.Millisecond) // Only the last file is incomplete.
		c.restartOn(followers[0], followers[0].fs.Clone())
		c.waitForConvergence()
		require.Equal(t, len(checkpointFileNames)+1, int(readCount.Load()))
	})
}

func TestDamagedSourceIsPassedOver(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.write(300)
		require.NoError(t, followers[1].fs.FlipBit("/raft/log/0000000000000003.log", 100))
		observeCheckpointReads(followers[1], func(fs *disktest.FS, path string) { _ = fs.FlipBit(path, 100) })
		c.restartOn(followers[0], disktest.New())
		c.waitForConvergence()
		require.True(t, hasOutgoingCheckpoint(followers[1]))
		require.False(t, hasOutgoingCheckpoint(leader))
		require.Zero(t, c.getMetric(followers[0], "checkpoints_restored_total"))
	})
}

func TestDamagedUncommittedEntryStopsItsOnlyHolder(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		c.write(1)
		c.kill(followers...)
		require.Error(t, c.startWrite(leader)(time.Second))
		var last raftlog.StoredRecord
		require.NoError(t, raftlog.ScanDirectory(leader.fs, "/raft/log", func(record raftlog.StoredRecord) error {
			last = record
			return nil
		}))
		require.NoError(t, leader.fs.FlipBit("/raft/log/"+last.FileName, int64(last.Offset+commandBytes/2)))

		c.start(followers...)
		time.Sleep(5 * time.Second)

		require.ErrorIs(t, leader.shutDown(), raftlog.ErrCorrupt)
		c.write(1)
	})
}

func TestFailedCheckpointLeavesNoFiles(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		c.overflowLog()
		var hasFailed atomic.Bool
		followers[1].fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Write && strings.Contains(operation.Path, "checkpoint-out") {
				hasFailed.Store(true)
				return syscall.ENOSPC
			}
			return nil
		})
		c.restartOn(followers[0], disktest.New())
		c.waitForConvergence()
		require.True(t, hasFailed.Load())
		require.False(t, hasOutgoingCheckpoint(followers[1]))
	})
}

func TestStalledTransferLeavesTheLogBounded(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		receiver, source := followers[0], followers[1]
		c.overflowLog()
		observeCheckpointReads(source, func(*disktest.FS, string) { c.fabric.Isolate(receiver.name) })
		c.restartOn(receiver, disktest.New())
		c.waitUntil("the transfer has begun", func() bool { return hasOutgoingCheckpoint(source) })
		c.overflowLog()
		c.overflowLog()
		require.LessOrEqual(t, c.getMetric(source, "log_bytes"), logRetentionBytes)
		source.fs.SetInjector(nil)
		c.fabric.Heal()
		c.waitForConvergence()
	})
}

func TestLogIsRetainedForTheReceiverOfACheckpoint(t *testing.T) {
	runWithCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		_, followers := c.waitForRoles()
		receiver, source := followers[0], followers[1]
		c.enlargeState()
		c.overflowLog()
		observeCheckpointReads(source, func(*disktest.FS, string) { c.fabric.Isolate(receiver.name) })
		c.restartOn(receiver, disktest.New())
		c.waitUntil("the transfer has begun", func() bool { return hasOutgoingCheckpoint(source) })
		c.overflowLog()
		source.fs.SetInjector(nil)
		c.fabric.Heal()
		c.waitForConvergence()
		require.Equal(t, 1, c.getMetric(receiver, "checkpoints_restored_total"))
	})
}

func TestUnflushedEntriesAreNotCompacted(t *testing.T) {
	runWithCluster(t, 1, 0, func(_ *testing.T, c *cluster) {
		m, flushPermits := c.members[0], make(chan struct{})
		m.fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Write && strings.HasPrefix(operation.Path, statePath) {
				<-flushPermits
			}
			return nil
		})
		// The first flush covers only the first of these.
		c.overflowLog()
		c.overflowLog()
		flushPermits <- struct{}{}
		time.Sleep(time.Second)
		crashedDisk := m.fs.Crash(nil)
		close(flushPermits)
		c.restartOn(m, crashedDisk)
		c.waitForConvergence()
	})
}

package regressions

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

const rollbackExitMessage = "the other coordinators were rolled back"

func (f *fixture) getRaftReport(node *clustertest.Node) *consensuspb.Report {
	report, err := consensuspb.MethodReport.Call(
		f.t.Context(), f.admin.RPC.GetPeer(node.Address), &consensuspb.ReportRequest{})
	require.NoError(f.t, err)
	return report
}

func (f *fixture) electUntilTerm(term uint64) {
	for {
		leader, _ := f.splitCoordinators()
		if currentTerm := f.getRaftReport(leader).Term; currentTerm >= term {
			require.Equal(f.t, term, currentTerm)
			return
		}
		require.NoError(f.t, f.admin.TransferLeadership(f.t.Context(), ""))
		time.Sleep(2 * time.Second)
	}
}

func (f *fixture) putKeysInSeparateEntries(prefix string, count int) {
	for range count {
		f.putKeys(prefix, 1, rollbackKeyBytes)
		time.Sleep(time.Second)
	}
}

// divergeInEqualTerm isolates survivor, and rolls the other coordinators back. Both histories end in the same term.
func (f *fixture) divergeInEqualTerm(isLeader bool, laterKeyCount int) (survivor *clustertest.Node) {
	const commonTerm = 16
	r := f.prepareRollback()
	f.putKeysInSeparateEntries("lost/", 40)
	f.electUntilTerm(commonTerm)
	survivor, followers := f.splitCoordinators()
	if !isLeader {
		survivor = followers[0]
	}
	delete(r.disks, survivor)
	f.cluster.Fabric.Isolate(survivor.Name)
	r.revertNodes()
	time.Sleep(10 * time.Second)
	r.dismissAheadVolumes()
	time.Sleep(10 * time.Second)
	f.electUntilTerm(commonTerm)
	f.putKeysInSeparateEntries("later/", laterKeyCount)
	return survivor
}

func TestCoordinatorWithOtherHistoryOfEqualTermStops(t *testing.T) {
	for name, test := range map[string]struct {
		laterKeyCount         int
		isLeader, isRestarted bool
	}{
		"longer log":             {laterKeyCount: 1},
		"shorter log":            {laterKeyCount: 60},
		"leader":                 {laterKeyCount: 1, isLeader: true},
		"restarted, longer log":  {laterKeyCount: 1, isRestarted: true},
		"restarted, shorter log": {laterKeyCount: 60, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
				survivor := f.divergeInEqualTerm(test.isLeader, test.laterKeyCount)
				if test.isRestarted {
					survivor.Kill()
					survivor.Start()
				}
				f.cluster.Fabric.Heal()
				time.Sleep(20 * time.Second)
				require.ErrorContains(t, survivor.Stop(), rollbackExitMessage)
				require.Zero(t, f.countUnreadableKeys(f.putKeys("last/", 3, rollbackKeyBytes)))
			})
		})
	}
}

func TestEmptyCoordinatorCopiesNeitherOfTwoHistories(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		survivor := f.divergeInEqualTerm(false, 1)
		keys := f.putKeys("acknowledged/", 3, rollbackKeyBytes)
		leader, followers := f.splitCoordinators()
		empty := followers[0]
		if empty == survivor {
			empty = followers[1]
		}
		empty.Kill()
		f.cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		empty.FS = disktest.New()
		empty.Start()
		time.Sleep(20 * time.Second)
		require.Zero(t, f.getRaftReport(empty).Last.GetIndex())
		require.NotZero(t, f.getRaftReport(leader).Last.GetIndex())

		survivor.Kill()
		survivor.FS = disktest.New()
		survivor.Start()
		time.Sleep(20 * time.Second)
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestAddingCoordinatorWithOtherHistoryIsRefused(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		survivor := f.divergeInEqualTerm(false, 1)
		require.NoError(t, f.admin.RemoveCoordinator(t.Context(), survivor.Address))
		leader, _ := f.splitCoordinators()
		// The survivor exits once it reaches most voters, so it is connected only to the leader.
		for _, node := range f.cluster.Coordinators {
			if node != leader && node != survivor {
				f.cluster.Fabric.Block(survivor.Name, node.Name)
			}
		}
		f.cluster.Fabric.Reconnect(survivor.Name)
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, f.addCoordinator(survivor.Address), "has a history that was rolled back")
	})
}

// memoryRevert gives a follower entries of the current term that no other voter has, as if those had been reverted
// with their memory.
type memoryRevert struct {
	lostEntryCount, lostCommitCount uint64
	laterKeyCount                   int
}

func (f *fixture) sendLostEntries(leader, survivor *clustertest.Node, revert memoryRevert) {
	last := f.getRaftReport(survivor).Last
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: &last.Term, LogTerm: &last.Term, Index: &last.Index,
		Commit: new(last.Index + revert.lostCommitCount),
	}
	for offset := range revert.lostEntryCount {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &last.Term, Index: new(last.Index + offset + 1)})
	}
	f.sendRaftMessage(f.getRaftReport(leader).Cluster.ClusterId, leader.Address, survivor.Address, message)
}

// divergeWithinTerm returns the follower, which is isolated.
func (f *fixture) divergeWithinTerm(revert memoryRevert) (survivor *clustertest.Node) {
	time.Sleep(5 * time.Second)
	leader, followers := f.splitCoordinators()
	survivor = followers[0]
	for _, node := range []*clustertest.Node{leader, followers[1]} {
		f.cluster.Fabric.Block(node.Name, survivor.Name)
		f.cluster.Fabric.Block(survivor.Name, node.Name)
	}
	time.Sleep(time.Second)
	f.sendLostEntries(leader, survivor, revert)
	time.Sleep(time.Second)
	f.cluster.Fabric.Isolate(survivor.Name)
	f.putKeysInSeparateEntries("later/", revert.laterKeyCount)
	return survivor
}

func (f *fixture) requireRollbackExit(survivor *clustertest.Node) {
	f.cluster.Fabric.Heal()
	time.Sleep(20 * time.Second)
	require.ErrorContains(f.t, survivor.Stop(), rollbackExitMessage)
	require.Zero(f.t, f.countUnreadableKeys(f.putKeys("last/", 3, rollbackKeyBytes)))
}

func TestCoordinatorWithEntriesThatItsRevertedLeaderLacksStops(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(_ *testing.T, f *fixture) {
		revert := memoryRevert{lostEntryCount: 1000, lostCommitCount: 1000, laterKeyCount: 1}
		f.requireRollbackExit(f.divergeWithinTerm(revert))
	})
}

func TestCoordinatorWithEntriesThatItsRevertedLeaderHasReplacedStops(t *testing.T) {
	for name, test := range map[string]struct {
		lostCommitCount            uint64
		isRestarted, isTransferred bool
	}{
		"applied":              {lostCommitCount: 5},
		"unapplied":            {},
		"applied, restarted":   {lostCommitCount: 5, isRestarted: true},
		"unapplied, restarted": {isRestarted: true},
		"applied, new leader":  {lostCommitCount: 5, isTransferred: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
				survivor := f.divergeWithinTerm(
					memoryRevert{lostEntryCount: 5, lostCommitCount: test.lostCommitCount, laterKeyCount: 20})
				if test.isTransferred {
					require.NoError(t, f.admin.TransferLeadership(t.Context(), ""))
				}
				if test.isRestarted {
					survivor.Kill()
					survivor.Start()
				}
				f.requireRollbackExit(survivor)
			})
		})
	}
}

// The follower's messages reach the other voters throughout, unlike in divergeWithinTerm.
func TestConnectedCoordinatorStopsAfterItsLeaderWasReverted(t *testing.T) {
	for name, revert := range map[string]memoryRevert{
		"missing entries":  {lostEntryCount: 1000, lostCommitCount: 1000, laterKeyCount: 1},
		"replaced entries": {lostEntryCount: 5, lostCommitCount: 5, laterKeyCount: 20},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{}, func(_ *testing.T, f *fixture) {
				time.Sleep(5 * time.Second)
				leader, followers := f.splitCoordinators()
				f.cluster.Fabric.Block(leader.Name, followers[0].Name)
				time.Sleep(time.Second)
				f.sendLostEntries(leader, followers[0], revert)
				f.putKeysInSeparateEntries("later/", revert.laterKeyCount)
				f.requireRollbackExit(followers[0])
			})
		})
	}
}

func runWithShortLog(t *testing.T, test func(*testing.T, *fixture)) {
	runWithCluster(t, clustertest.Config{
		ConfigureCoordinator: func(config *coordinator.Config) { config.LogRetentionBytes = 512 << 10 },
	}, test)
}

func (f *fixture) compactLogs() {
	f.deleteLongKeys(1000)
	time.Sleep(15 * time.Second)
}

// divergeAndCompact returns an isolated follower whose last entries the other voters have replaced and compacted.
func (f *fixture) divergeAndCompact() (survivor *clustertest.Node, others []*clustertest.Node) {
	survivor = f.divergeWithinTerm(memoryRevert{lostEntryCount: 5, lostCommitCount: 5, laterKeyCount: 20})
	f.compactLogs()
	return survivor, slices.DeleteFunc(slices.Clone(f.cluster.Coordinators), func(node *clustertest.Node) bool {
		return node == survivor
	})
}

func TestCoordinatorStopsAfterItsRevertedLeaderHasCompactedTheReplacedEntries(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runWithShortLog(t, func(t *testing.T, f *fixture) {
				survivor, _ := f.divergeAndCompact()
				if isRestarted {
					require.NoError(t, survivor.Stop())
					survivor.Start()
				}
				f.requireRollbackExit(survivor)
			})
		})
	}
}

// The restarted voter has no digest of the survivor's entries, so most voters do not contradict the survivor.
func TestCoordinatorInstallsNoCheckpointWhileOneVoterHasAnotherHistory(t *testing.T) {
	for restartedIndex := range 2 {
		t.Run(fmt.Sprint("restarted voter ", restartedIndex), func(t *testing.T) {
			runWithShortLog(t, func(t *testing.T, f *fixture) {
				survivor, others := f.divergeAndCompact()
				others[restartedIndex].Kill()
				others[restartedIndex].Start()
				time.Sleep(10 * time.Second)
				expected := f.getRaftReport(others[0]).Last.Index
				f.cluster.Fabric.Heal()
				time.Sleep(20 * time.Second)
				require.Less(t, f.getRaftReport(survivor).Last.Index, expected)
				require.Zero(t, f.countUnreadableKeys(f.putKeys("last/", 3, rollbackKeyBytes)))
			})
		})
	}
}

func TestCoordinatorStopsAfterTheRevertedVotersHaveCompactedAndRestarted(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "A paused coordinator can miss that the others were reverted with their memory",
		Failure: "An error is expected but got nil",
	})
	runWithShortLog(t, func(_ *testing.T, f *fixture) {
		survivor, others := f.divergeAndCompact()
		killNodes(others)
		startNodes(others)
		time.Sleep(10 * time.Second)
		f.requireRollbackExit(survivor)
	})
}

// The follower's election timeout starts at the lost entries, as it does for one that was paused through the revert.
func TestRoundConfirmsNoRowOfFollowerThatIsAheadOfItsRevertedLeader(t *testing.T) {
	const failure = "the round has confirmed an overwritten row"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A paused coordinator can miss that the others were reverted with their memory", Failure: failure,
	})
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		key := f.putKeys("photo/", 1, 100)[0]
		time.Sleep(5 * time.Second)
		leader, followers := f.splitCoordinators()
		survivor := followers[0]
		for _, node := range []*clustertest.Node{leader, followers[1]} {
			f.cluster.Fabric.Block(node.Name, survivor.Name)
			f.cluster.Fabric.Block(survivor.Name, node.Name)
		}
		f.putKeys("photo/", 1, 200)
		time.Sleep(time.Second)
		_, err := f.admin.Router.GetLogTime(t.Context())
		require.NoError(t, err)
		f.sendLostEntries(leader, survivor, memoryRevert{lostEntryCount: 100, lostCommitCount: 100})
		time.Sleep(10 * time.Millisecond)

		round := f.admin.Router.JoinRound()
		response, err := protocol.MethodLookup.Call(t.Context(), f.admin.RPC.GetPeer(survivor.Address),
			&protocol.LookupRequest{
				Bucket: bucket, Key: key, AcceptsUnconfirmed: true, SupportedVersion: protocol.SupportedClusterVersion,
			})
		if err == nil && round.Confirm(t.Context(), response) {
			require.EqualValues(t, 200, response.Object.Size, failure)
		}
	})
}

func TestEmptyCoordinatorCopiesNeitherOfTwoHistoriesWithinOneTerm(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		survivor := f.divergeWithinTerm(memoryRevert{lostEntryCount: 5, lostCommitCount: 5, laterKeyCount: 20})
		_, followers := f.splitCoordinators()
		empty := followers[0]
		if empty == survivor {
			empty = followers[1]
		}
		empty.Kill()
		f.cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		empty.FS = disktest.New()
		empty.Start()
		time.Sleep(20 * time.Second)
		require.Zero(t, f.getRaftReport(empty).Last.GetIndex())
	})
}

func TestLeaderIgnoresAcknowledgmentBeyondItsLog(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		leader, followers := f.splitCoordinators()
		killNodes(followers)
		report := f.getRaftReport(leader)
		f.sendRaftMessage(report.Cluster.ClusterId, followers[0].Address, leader.Address, &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), Term: &report.Term, Index: new(report.Last.Index + 1000),
		})
		time.Sleep(10 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.Error(t, f.store.CreateBucket(ctx, "unreplicated"), "the leader has committed without a follower")
	})
}

func TestRollbackToBeforeTheMoveIsNotServedWhileVolumesAreDown(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		f.putKeys("old/", 1, rollbackKeyBytes)
		path, _ := f.createBackup()
		f.restoreCoordinators(path)
		r := &rollback{fixture: f.fixture, disks: map[*clustertest.Node]*disktest.FS{}}
		for _, node := range f.cluster.Coordinators {
			r.disks[node] = node.FS.(*disktest.FS).Crash(nil)
		}
		f.moveVolumes(f.cluster.Volumes...)
		key := f.putKeys("new/", 1, rollbackKeyBytes)[0]
		time.Sleep(5 * time.Second)
		for _, node := range f.cluster.Volumes {
			node.Kill()
		}
		r.revertNodes()
		for _, node := range f.cluster.Volumes {
			time.Sleep(10 * time.Second)
			_, err := f.readKey(key)
			require.ErrorIs(t, err, client.ErrUnavailable)
			node.Start()
		}
	})
}

func TestLaterMarkOfEarlierTermBelongsToAnotherHistory(t *testing.T) {
	runWithStores(t, func(t *testing.T, f storeFixture) {
		time.Sleep(5 * time.Second)
		f.electUntilTerm(10)
		leader, _ := f.splitCoordinators()
		store := f.getStore(leader)
		own := store.GetAppliedMark()
		for term, isContradicted := range map[uint64]bool{0: false, own.Term - 1: true, own.Term + 1: false} {
			mark := &consensuspb.AppliedMark{TermId: own.TermId + 1, Index: own.Index + 1000, Term: term}
			require.Equal(t, isContradicted, store.ContradictsMark(mark), "term %d", term)
		}
	})
}

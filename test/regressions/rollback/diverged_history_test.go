package rollback

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const rollbackExitMessage = "the other coordinators were rolled back"

func electUntilTerm(f *harness.Fixture, term uint64) {
	for {
		leader, _ := f.SplitCoordinators()
		if currentTerm := f.GetRaftReport(leader).Term; currentTerm >= term {
			require.Equal(f.T, term, currentTerm)
			return
		}
		require.NoError(f.T, f.Admin.TransferLeadership(f.T.Context(), ""))
		time.Sleep(2 * time.Second)
	}
}

func putKeysInSeparateEntries(f *harness.Fixture, prefix string, count int) {
	for range count {
		f.PutKeys(prefix, 1, harness.RollbackKeyBytes)
		time.Sleep(time.Second)
	}
}

// divergeInEqualTerm isolates survivor, and rolls the other coordinators back. Both histories end in the same term.
func divergeInEqualTerm(f *harness.Fixture, isLeader bool, laterKeyCount int) (survivor *clustertest.Node) {
	const commonTerm = 16
	r := f.PrepareRollback()
	putKeysInSeparateEntries(f, "lost/", 40)
	electUntilTerm(f, commonTerm)
	survivor, followers := f.SplitCoordinators()
	if !isLeader {
		survivor = followers[0]
	}
	delete(r.Disks, survivor)
	f.Cluster.Fabric.Isolate(survivor.Name)
	revertNodes(r)
	time.Sleep(10 * time.Second)
	dismissAheadVolumes(r)
	time.Sleep(10 * time.Second)
	electUntilTerm(f, commonTerm)
	putKeysInSeparateEntries(f, "later/", laterKeyCount)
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
			config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				survivor := divergeInEqualTerm(f, test.isLeader, test.laterKeyCount)
				if test.isRestarted {
					survivor.Kill()
					survivor.Start()
				}
				f.Cluster.Fabric.Heal()
				time.Sleep(20 * time.Second)
				require.ErrorContains(t, survivor.Stop(), rollbackExitMessage)
				require.Zero(t, f.CountUnreadableKeys(f.PutKeys("last/", 3, harness.RollbackKeyBytes)))
			})
		})
	}
}

func TestEmptyCoordinatorCopiesNeitherOfTwoHistories(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		survivor := divergeInEqualTerm(f, false, 1)
		keys := f.PutKeys("acknowledged/", 3, harness.RollbackKeyBytes)
		leader, followers := f.SplitCoordinators()
		requireEmptiedFollowerCopiesNothing(f, followers, survivor)
		require.NotZero(t, f.GetRaftReport(leader).Last.GetIndex())

		survivor.Kill()
		survivor.FS = disktest.New()
		survivor.Start()
		time.Sleep(20 * time.Second)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestAddingCoordinatorWithOtherHistoryIsRefused(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		survivor := divergeInEqualTerm(f, false, 1)
		require.NoError(t, f.Admin.RemoveCoordinator(t.Context(), survivor.Address))
		leader, _ := f.SplitCoordinators()
		// The survivor exits once it reaches most voters, so it is connected only to the leader.
		for _, node := range f.Cluster.Coordinators {
			if node != leader && node != survivor {
				f.Cluster.Fabric.Block(survivor.Name, node.Name)
			}
		}
		f.Cluster.Fabric.Reconnect(survivor.Name)
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, f.AddCoordinator(survivor.Address), "has a history that was rolled back")
	})
}

// memoryRevert gives a follower entries of the current term that no other voter has, as if those had been reverted
// with their memory.
type memoryRevert struct {
	lostEntryCount, lostCommitCount uint64
	laterKeyCount                   int
}

func sendLostEntries(f *harness.Fixture, leader, survivor *clustertest.Node, revert memoryRevert) {
	last := f.GetRaftReport(survivor).Last
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: &last.Term, LogTerm: &last.Term, Index: &last.Index,
		Commit: new(last.Index + revert.lostCommitCount),
	}
	for offset := range revert.lostEntryCount {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &last.Term, Index: new(last.Index + offset + 1)})
	}
	f.SendRaftMessage(f.GetRaftReport(leader).Cluster.ClusterId, leader.Address, survivor.Address, message)
}

// divergeWithinTerm returns the follower, which is isolated.
func divergeWithinTerm(f *harness.Fixture, revert memoryRevert) (survivor *clustertest.Node) {
	time.Sleep(5 * time.Second)
	leader, followers := f.SplitCoordinators()
	survivor = followers[0]
	for _, node := range []*clustertest.Node{leader, followers[1]} {
		f.Cluster.Fabric.Block(node.Name, survivor.Name)
		f.Cluster.Fabric.Block(survivor.Name, node.Name)
	}
	time.Sleep(time.Second)
	sendLostEntries(f, leader, survivor, revert)
	time.Sleep(time.Second)
	f.Cluster.Fabric.Isolate(survivor.Name)
	putKeysInSeparateEntries(f, "later/", revert.laterKeyCount)
	return survivor
}

func requireRollbackExit(f *harness.Fixture, survivor *clustertest.Node) {
	f.Cluster.Fabric.Heal()
	time.Sleep(20 * time.Second)
	require.ErrorContains(f.T, survivor.Stop(), rollbackExitMessage)
	require.Zero(f.T, f.CountUnreadableKeys(f.PutKeys("last/", 3, harness.RollbackKeyBytes)))
}

func TestCoordinatorWithEntriesThatItsRevertedLeaderLacksStops(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(_ *testing.T, f *harness.Fixture) {
		revert := memoryRevert{lostEntryCount: 1000, lostCommitCount: 1000, laterKeyCount: 1}
		requireRollbackExit(f, divergeWithinTerm(f, revert))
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
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				survivor := divergeWithinTerm(f,
					memoryRevert{lostEntryCount: 5, lostCommitCount: test.lostCommitCount, laterKeyCount: 20})
				if test.isTransferred {
					require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))
				}
				if test.isRestarted {
					survivor.Kill()
					survivor.Start()
				}
				requireRollbackExit(f, survivor)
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
			harness.RunWithCluster(t, clustertest.Config{}, func(_ *testing.T, f *harness.Fixture) {
				time.Sleep(5 * time.Second)
				leader, followers := f.SplitCoordinators()
				f.Cluster.Fabric.Block(leader.Name, followers[0].Name)
				time.Sleep(time.Second)
				sendLostEntries(f, leader, followers[0], revert)
				putKeysInSeparateEntries(f, "later/", revert.laterKeyCount)
				requireRollbackExit(f, followers[0])
			})
		})
	}
}

func runWithShortLog(t *testing.T, test func(*testing.T, *harness.Fixture)) {
	harness.RunWithCluster(t, clustertest.Config{
		ConfigureCoordinator: func(config *coordinator.Config) { config.LogRetentionBytes = 512 << 10 },
	}, test)
}

func compactLogs(f *harness.Fixture) {
	f.DeleteLongKeys(1000)
	time.Sleep(15 * time.Second)
}

// divergeAndCompact returns an isolated follower whose last entries the other voters have replaced and compacted.
func divergeAndCompact(f *harness.Fixture) (survivor *clustertest.Node, others []*clustertest.Node) {
	survivor = divergeWithinTerm(f, memoryRevert{lostEntryCount: 5, lostCommitCount: 5, laterKeyCount: 20})
	compactLogs(f)
	return survivor, slices.DeleteFunc(slices.Clone(f.Cluster.Coordinators), func(node *clustertest.Node) bool {
		return node == survivor
	})
}

func TestCoordinatorStopsAfterItsRevertedLeaderHasCompactedTheReplacedEntries(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runWithShortLog(t, func(t *testing.T, f *harness.Fixture) {
				survivor, _ := divergeAndCompact(f)
				if isRestarted {
					require.NoError(t, survivor.Stop())
					survivor.Start()
				}
				requireRollbackExit(f, survivor)
			})
		})
	}
}

// The restarted voter has no digest of the survivor's entries, so most voters do not contradict the survivor.
func TestCoordinatorInstallsNoCheckpointWhileOneVoterHasAnotherHistory(t *testing.T) {
	for restartedIndex := range 2 {
		t.Run(fmt.Sprint("restarted voter ", restartedIndex), func(t *testing.T) {
			runWithShortLog(t, func(t *testing.T, f *harness.Fixture) {
				survivor, others := divergeAndCompact(f)
				others[restartedIndex].Kill()
				others[restartedIndex].Start()
				time.Sleep(10 * time.Second)
				expected := f.GetRaftReport(others[0]).Last.Index
				f.Cluster.Fabric.Heal()
				time.Sleep(20 * time.Second)
				require.Less(t, f.GetRaftReport(survivor).Last.Index, expected)
				require.Zero(t, f.CountUnreadableKeys(f.PutKeys("last/", 3, harness.RollbackKeyBytes)))
			})
		})
	}
}

func TestCoordinatorStopsAfterTheRevertedVotersHaveCompactedAndRestarted(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title:   "A paused coordinator can miss that the others were reverted with their memory",
		Failure: "An error is expected but got nil",
	})
	runWithShortLog(t, func(_ *testing.T, f *harness.Fixture) {
		survivor, others := divergeAndCompact(f)
		harness.KillNodes(others)
		harness.StartNodes(others)
		time.Sleep(10 * time.Second)
		requireRollbackExit(f, survivor)
	})
}

// The follower's election timeout starts at the lost entries, as it does for one that was paused through the revert.
func TestRoundConfirmsNoRowOfFollowerThatIsAheadOfItsRevertedLeader(t *testing.T) {
	const failure = "the round has confirmed an overwritten row"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A paused coordinator can miss that the others were reverted with their memory", Failure: failure,
	})
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		key := f.PutKeys("photo/", 1, 100)[0]
		time.Sleep(5 * time.Second)
		leader, followers := f.SplitCoordinators()
		survivor := followers[0]
		for _, node := range []*clustertest.Node{leader, followers[1]} {
			f.Cluster.Fabric.Block(node.Name, survivor.Name)
			f.Cluster.Fabric.Block(survivor.Name, node.Name)
		}
		f.PutKeys("photo/", 1, 200)
		time.Sleep(time.Second)
		_, err := f.Admin.Router.GetLogTime(t.Context())
		require.NoError(t, err)
		sendLostEntries(f, leader, survivor, memoryRevert{lostEntryCount: 100, lostCommitCount: 100})
		time.Sleep(10 * time.Millisecond)

		round := f.Admin.Router.JoinRound()
		response, err := protocol.MethodLookup.Call(t.Context(), f.Admin.RPC.GetPeer(survivor.Address),
			&protocol.LookupRequest{
				Bucket: harness.Bucket, Key: key, AcceptsUnconfirmed: true, SupportedVersion: protocol.SupportedClusterVersion,
			})
		if err == nil && round.Confirm(t.Context(), response) {
			require.EqualValues(t, 200, response.Object.Size, failure)
		}
	})
}

func TestEmptyCoordinatorCopiesNeitherOfTwoHistoriesWithinOneTerm(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		survivor := divergeWithinTerm(f, memoryRevert{lostEntryCount: 5, lostCommitCount: 5, laterKeyCount: 20})
		_, followers := f.SplitCoordinators()
		requireEmptiedFollowerCopiesNothing(f, followers, survivor)
	})
}

func TestLeaderIgnoresAcknowledgmentBeyondItsLog(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(5 * time.Second)
		leader, followers := f.SplitCoordinators()
		harness.KillNodes(followers)
		report := f.GetRaftReport(leader)
		f.SendRaftMessage(report.Cluster.ClusterId, followers[0].Address, leader.Address, &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), Term: &report.Term, Index: new(report.Last.Index + 1000),
		})
		time.Sleep(10 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.Error(t, f.Store.CreateBucket(ctx, "unreplicated"), "the leader has committed without a follower")
	})
}

func TestRollbackToBeforeTheMoveIsNotServedWhileVolumesAreDown(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		r, key := prepareRollbackIntoRestore(f)
		for _, node := range f.Cluster.Volumes {
			node.Kill()
		}
		revertNodes(r)
		for _, node := range f.Cluster.Volumes {
			time.Sleep(10 * time.Second)
			_, err := f.ReadKey(key)
			require.ErrorIs(t, err, client.ErrUnavailable)
			node.Start()
		}
	})
}

func TestLaterMarkOfEarlierTermBelongsToAnotherHistory(t *testing.T) {
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		time.Sleep(5 * time.Second)
		electUntilTerm(f.Fixture, 10)
		leader, _ := f.SplitCoordinators()
		store := f.GetStore(leader)
		own := store.GetAppliedMark()
		for term, isContradicted := range map[uint64]bool{0: false, own.Term - 1: true, own.Term + 1: false} {
			mark := &consensuspb.AppliedMark{TermId: own.TermId + 1, Index: own.Index + 1000, Term: term}
			require.Equal(t, isContradicted, store.ContradictsMark(mark), "term %d", term)
		}
	})
}

// requireEmptiedFollowerCopiesNothing heals the network, and starts a follower other than survivor on an empty disk.
func requireEmptiedFollowerCopiesNothing(
	f *harness.Fixture, followers []*clustertest.Node, survivor *clustertest.Node,
) {
	empty := followers[0]
	if empty == survivor {
		empty = followers[1]
	}
	empty.Kill()
	f.Cluster.Fabric.Heal()
	time.Sleep(10 * time.Second)
	empty.FS = disktest.New()
	empty.Start()
	time.Sleep(20 * time.Second)
	require.Zero(f.T, f.GetRaftReport(empty).Last.GetIndex())
}

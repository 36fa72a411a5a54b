package mirror

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// takeSnapshot copies all disks, and returns a function that reverts them.
func (f *fixture) takeSnapshot() (revert func()) {
	nodes := slices.Concat(f.cluster.Coordinators, f.cluster.Volumes)
	disks := make([]*disktest.FS, len(nodes))
	restart := func(whileStopped func(index int)) {
		require.NoError(f, f.cluster.Close())
		for index, node := range nodes {
			whileStopped(index)
			node.Start()
		}
		require.NoError(f, f.cluster.WaitUntilWritable(len(f.cluster.Volumes)))
		f.store, f.config.Source = connectClient(f.T, f.cluster, "test"), connectClient(f.T, f.cluster, "source")
		// A new leader delays its first requests, and would then serve those of the test and the mirror in any order.
		require.NoError(f, f.store.EnableFeed(f.Context(), "source", nil))
		_, err := f.config.Source.GetFeed(f.Context(), "source")
		require.NoError(f, err)
	}
	restart(func(index int) { disks[index] = nodes[index].FS.(*disktest.FS).Clone() })
	return func() { restart(func(index int) { nodes[index].FS = disks[index] }) }
}

// useSecondCluster moves the destination out of the source's cluster.
func (f *fixture) useSecondCluster() {
	cluster := clustertest.StartForTest(f.T, clustertest.Config{CoordinatorCount: 1, VolumeCount: 3})
	store := connectClient(f.T, cluster, "copy")
	require.NoError(f, store.CreateBucket(f.Context(), "copy"))
	f.config.Destination = NewClusterDestination(store, "copy")
}

func (f *fixture) setRetention(retention time.Duration) {
	require.NoError(f, f.store.EnableFeed(f.Context(), "source", &client.FeedOptions{Retention: retention}))
}

// expireCursors adds events to the feed, and waits until it has discarded them.
func (f *fixture) expireCursors() {
	for index := range 5 {
		f.put(fmt.Sprint("later", index), strings.NewReader("later"))
	}
	f.setRetention(time.Second)
	time.Sleep(10 * time.Second)
}

// editState changes the JSON fields of the state file.
func (f *fixture) editState(edit func(fields map[string]any)) {
	content, err := os.ReadFile(f.config.StatePath)
	require.NoError(f, err)
	fields := map[string]any{}
	require.NoError(f, json.Unmarshal(content, &fields))
	edit(fields)
	content, err = json.Marshal(fields)
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(f.config.StatePath, content, 0o600))
}

// requireRefusal checks that only a resync that discards conflicts removes "photo" from the destination.
func (f *fixture) requireRefusal() {
	f.Helper()
	for range 2 {
		err := Run(f.Context(), f.config)
		require.ErrorIs(f, err, client.ErrCursorLost)
		require.ErrorIs(f, err, ErrNeedsResync)
		_, err = f.config.Destination.Head(f.Context(), "photo")
		require.NoError(f, err)
	}
	f.config.Resyncs = true
	require.ErrorIs(f, Run(f.Context(), f.config), ErrConflicts)
	f.config.Resyncs, f.config.DiscardsConflicts = false, true
	require.ErrorIs(f, Run(f.Context(), f.config), ErrNeedsResync, "a refused resync must keep the state file")
	for _, f.config.Resyncs = range []bool{true, false} {
		require.NoError(f, Run(f.Context(), f.config))
	}
	_, err := f.config.Destination.Head(f.Context(), "photo")
	require.ErrorIs(f, err, client.ErrKeyNotFound)
}

func TestRollbackIsRefusedAfterTheCursorHasExpired(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.useSecondCluster()
		revert := f.takeSnapshot()
		f.put("photo", strings.NewReader("photo"))
		require.NoError(f, Run(f.Context(), f.config))
		revert()
		f.expireCursors()
		f.requireRefusal()
	})
}

// The state file is that of a crash during the first copy, and its cursor precedes the snapshot.
func TestRollbackIsRefusedIfOnlyAPendingKeyWasReadAfterIt(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.useSecondCluster()
		feed, err := f.store.GetFeed(f.Context(), "source")
		require.NoError(f, err)
		revert := f.takeSnapshot()
		crashDirectory := f.TempDir()
		stop := f.start(func(client.ObjectInfo) {
			assert.NoError(f, os.CopyFS(crashDirectory, os.DirFS(filepath.Dir(f.config.StatePath))))
		})
		time.Sleep(saveInterval / 4)
		require.FileExists(f, f.config.StatePath, "the first checkpoint must precede the put")
		f.put("photo", strings.NewReader("photo"))
		time.Sleep(time.Second)
		stop()
		f.config.StatePath = filepath.Join(crashDirectory, filepath.Base(f.config.StatePath))
		require.FileExists(f, f.config.StatePath+".checkpoint", "a visit must not rewrite the pending keys")
		f.editState(func(fields map[string]any) {
			fields["cursor"], fields["pending"] = feed.End, []change{{Key: "photo", Since: time.Now()}}
		})
		revert()
		f.requireRefusal()
	})
}

func TestStateWithoutCheckpointResumesUnlessItsCursorHasExpired(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		removeCheckpoint := func(fields map[string]any) { delete(fields, "checkpoint") }
		require.NoError(f, Run(f.Context(), f.config))
		f.editState(removeCheckpoint)
		f.put("photo", strings.NewReader("photo"))
		require.NoError(f, Run(f.Context(), f.config))
		f.expireCursors()
		require.NoError(f, Run(f.Context(), f.config))
		require.Equal(f, f.listETags("source"), f.listETags("copy"))

		f.editState(removeCheckpoint)
		require.NoError(f, f.store.Delete(f.Context(), "source", "photo", nil))
		f.expireCursors()
		f.requireRefusal()
	})
}

func TestKeyThatIsDeletedDuringItsCopyIsVisitedAgainAfterLostEvents(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.setRetention(time.Second)
		f.put("photo", strings.NewReader(""))
		defer f.start(func(client.ObjectInfo) { time.Sleep(40 * time.Second) })()
		time.Sleep(time.Second)
		f.cluster.Fabric.Isolate("source")
		require.NoError(f, f.store.Delete(f.Context(), "source", "photo", nil))
		time.Sleep(10 * time.Second)
		f.cluster.Fabric.Heal()
		time.Sleep(time.Minute)
		require.Empty(f, f.listETags("copy"))
	})
}

// A restart leaves the same evidence as a rollback within a term: the mark, but no memory of the checkpoint.
func TestExpiredCheckpointThatNoCoordinatorRemembersIsRefused(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.useSecondCluster()
		f.put("photo", strings.NewReader("photo"))
		require.NoError(f, Run(f.Context(), f.config))
		f.takeSnapshot()
		require.NoError(f, f.store.Delete(f.Context(), "source", "photo", nil))
		f.expireCursors()
		f.requireRefusal()
	})
}

func TestOneOfThreeCoordinatorsVerifiesAnExpiredCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := clustertest.StartForTest(t, clustertest.Config{CoordinatorCount: 3, VolumeCount: 3})
		f := &fixture{T: t, store: connectClient(t, cluster, "test")}
		require.NoError(t, f.store.CreateBucket(t.Context(), "source"))
		f.setRetention(time.Hour)
		var checkpoints [20]client.FeedCheckpoint
		for range 2 {
			for index, previous := range checkpoints {
				next, err := f.store.AdvanceFeedCheckpoint(t.Context(), "source", previous)
				require.NoError(t, err)
				checkpoints[index] = next
			}
			f.expireCursors()
		}
	})
}

// rollBackBeforeCheck calls change after a snapshot, and reverts to that snapshot while run waits for its first check.
func (f *fixture) rollBackBeforeCheck(change func(), run func(*mirror) error) {
	revert := f.takeSnapshot()
	m := &mirror{Config: f.config, checkRequests: make(chan chan<- error)}
	var err error
	m.backlog, err = newBacklog(&state{})
	require.NoError(f, err)
	_, err = m.advanceCheckpoint(f.Context())
	require.NoError(f, err)
	change()
	runResult := make(chan error)
	go func() { runResult <- run(m) }()
	for revertOnce := sync.OnceFunc(revert); ; {
		select {
		case checkResult := <-m.checkRequests:
			revertOnce()
			_, err = m.advanceCheckpoint(f.Context())
			checkResult <- err
		case err = <-runResult:
			require.NoError(f, err)
			return
		}
	}
}

func TestStateThatIsRolledBackBeforeItsCheckIsNotCopied(t *testing.T) {
	for name, applyChange := range map[string]func(*fixture){
		"put":    func(f *fixture) { f.put("photo", strings.NewReader("lost")) },
		"delete": func(f *fixture) { require.NoError(f, f.store.Delete(f.Context(), "source", "photo", nil)) },
		"tags": func(f *fixture) {
			require.NoError(f, f.store.SetTags(f.Context(), "source", "photo", map[string]string{"state": "lost"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBuckets(t, func(f *fixture) {
				f.useSecondCluster()
				f.put("photo", strings.NewReader("photo"))
				f.rollBackBeforeCheck(func() { applyChange(f) },
					func(m *mirror) error { return m.visitKey(f.Context(), change{Key: "photo"}, newWatchdog(0)) })
				actual, err := f.config.Destination.Head(f.Context(), "photo")
				require.NoError(f, err)
				require.Equal(f, f.listETags("source")["photo"], actual.ETag)
				require.Empty(f, actual.GetTags())
			})
		})
	}
}

func TestListingHasAKeyWhoseDeleteIsRolledBackBeforeItsCheck(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.put("photo", strings.NewReader("photo"))
		var page client.ListPage
		f.rollBackBeforeCheck(func() { require.NoError(f, f.store.Delete(f.Context(), "source", "photo", nil)) },
			func(m *mirror) (err error) {
				page, err = m.listSource(f.Context(), "")
				return err
			})
		require.Len(f, page.Objects, 1)
	})
}

func TestMergedPageEndsWithTheShorterTruncatedPage(t *testing.T) {
	newPage := func(keys, nextStartAfter string) client.ListPage {
		page := client.ListPage{IsTruncated: nextStartAfter != "", NextStartAfter: nextStartAfter}
		for key := range strings.FieldsSeq(keys) {
			page.Objects = append(page.Objects, client.ObjectInfo{Key: key})
		}
		return page
	}
	for _, c := range []struct{ first, second, expected client.ListPage }{
		{newPage("a c", ""), newPage("b c", ""), newPage("a b c", "")},
		{newPage("a d", ""), newPage("b c", "c"), newPage("a b c", "c")},
		{newPage("a d", "d"), newPage("b c", "c"), newPage("a b c", "c")},
	} {
		require.Equal(t, c.expected, mergePages(c.first, c.second))
		require.Equal(t, c.expected, mergePages(c.second, c.first))
	}
}

func TestKeyThatChangesDuringEveryCheckIsCopied(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		m := &mirror{Config: f.config, checkRequests: make(chan chan<- error)}
		visitResult := make(chan error)
		go func() { visitResult <- m.visitKey(f.Context(), change{Key: "photo"}, newWatchdog(0)) }()
		for index := range maxSourceReadCount {
			checkResult := <-m.checkRequests
			f.put("photo", strings.NewReader(fmt.Sprint(index)))
			checkResult <- nil
		}
		require.NoError(f, <-visitResult)
		require.Len(f, f.listETags("copy"), 1)
	})
}

func TestDeleteThatIsRolledBackAfterTheLastReadOfABusyKeyIsNotCopied(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.useSecondCluster()
		m := &mirror{Config: f.config, checkRequests: make(chan chan<- error)}
		visitResult := make(chan error)
		go func() { visitResult <- m.visitKey(f.Context(), change{Key: "photo", Size: 1}, newWatchdog(0)) }()
		var revert func()
		for checkCount := 1; ; checkCount++ {
			select {
			case checkResult := <-m.checkRequests:
				switch {
				case checkCount < maxSourceReadCount-1:
					f.put("photo", strings.NewReader(fmt.Sprint(checkCount)))
				case checkCount == maxSourceReadCount-1:
					revert = f.takeSnapshot()
					require.NoError(f, f.store.Delete(f.Context(), "source", "photo", nil))
				case checkCount == maxSourceReadCount:
					revert()
				}
				checkResult <- nil
			case err := <-visitResult:
				require.NoError(f, err)
				actual, err := f.config.Destination.Head(f.Context(), "photo")
				require.NoError(f, err)
				require.Equal(f, f.listETags("source")["photo"], actual.ETag)
				return
			}
		}
	})
}

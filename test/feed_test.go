package test

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/test/testcluster"
)

const exitCursorLost = 8

// runWatch returns "KIND KEY" for each event that 'zalstore watch --once' prints.
func runWatch(t *testing.T, cluster *testcluster.Cluster, arguments ...string) (changes []string) {
	t.Helper()
	for line := range strings.Lines(cluster.MustRun(append([]string{"watch", "--once", "--json"}, arguments...)...)) {
		var event struct{ Kind, Key string }
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		changes = append(changes, event.Kind+" "+event.Key)
	}
	return changes
}

func TestWatchResumesAndRefusesLostCursors(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	ctx, store, cursorPath := t.Context(), cluster.NewClient(), filepath.Join(t.TempDir(), "cursor")
	requireFailure(t, cluster.Run("watch", "photos"), exitNotFound, "zalstore bucket feed enable photos")
	requireFailure(t, cluster.Run("bucket", "feed", "enable", "photos", "--max-size", "10"), exitFailure, "64 KiB")
	require.Contains(t, cluster.MustRun("bucket", "feed", "enable", "photos"), "24h")
	requireFailure(t, cluster.Run("watch", "photos", "--from", "c2-1"), exitUsage, "c2-1")
	require.Empty(t, runWatch(t, cluster, "photos", "--cursor-file", cursorPath))

	require.NoError(t, testcluster.NewS3Client(cluster.Manifest.S3).PutBytes(ctx, "photos", "new/s3", []byte("s3")))
	large, err := store.Put(ctx, "photos", "new/large", bytes.NewReader(testcluster.GenerateContent(20<<20)), nil)
	require.NoError(t, err)
	mustPutText(t, cluster, "line\nbreak", "text")
	cluster.MustRun("rm", "photos/new/s3")
	require.Equal(t, []string{"put new/s3", "put new/large", "delete new/s3"},
		runWatch(t, cluster, "photos/new/", "--cursor-file", cursorPath))
	require.Equal(t, []string{"delete new/s3"}, runWatch(t, cluster, "photos", "--cursor-file", cursorPath),
		"a pipe gets the previous run's last line again")
	require.Equal(t, 4, strings.Count(cluster.MustRun("watch", "photos", "--from", "oldest", "--once"), "\n"))
	for event, err := range store.Watch(ctx, "photos", client.FromOldest) {
		require.NoError(t, err)
		if event.Sequence == 2 {
			require.Equal(t, large, event.Object)
			require.Equal(t, []string{"put line\nbreak", "delete new/s3"},
				runWatch(t, cluster, "photos", "--from", string(event.Cursor)))
			break
		}
	}

	require.NoError(t, store.SetTags(ctx, "photos", "new/large", map[string]string{"a": "b"}))
	require.Equal(t, []string{"delete new/s3", "tags new/large"},
		runWatch(t, cluster, "photos", "--cursor-file", cursorPath))

	require.Contains(t, cluster.MustRun("bucket", "feed", "enable", "photos", "--retention", "72h"), "72h")
	mustPutText(t, cluster, "unread", "text")
	expireEvents(t, store)
	requireFailure(t, cluster.Run("watch", "photos", "--cursor-file", cursorPath), exitCursorLost, "too old")
	cluster.MustRun("bucket", "feed", "disable", "photos")
	cluster.MustRun("bucket", "feed", "enable", "photos")
	requireFailure(t, cluster.Run("watch", "photos", "--cursor-file", cursorPath), exitCursorLost, "was removed")

	for _, err = range store.WatchPages(ctx, "photos", client.FromNow) {
		store.Close()
	}
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestRestoreKeepsFeedAndRefusesItsCursors(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 3})
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	cluster.MustRun("bucket", "feed", "enable", "photos")
	mustPutText(t, cluster, "kept", "text")
	backupPath, _ := createBackup(t, cluster)
	require.Contains(t, cluster.MustRun("dump", "backup", backupPath), `"table":"event"`)
	mustPutText(t, cluster, "lost", "text")
	require.Len(t, runWatch(t, cluster, "photos", "--from", "oldest", "--cursor-file", cursorPath), 2)

	moveVolumes(t, cluster, restoreOnEmptyDisks(cluster, backupPath).ClusterID)
	mustPutText(t, cluster, "later", "text")
	requireFailure(t, cluster.Run("watch", "photos", "--cursor-file", cursorPath), exitCursorLost, "restore")
	require.Equal(t, []string{"put kept", "put later"}, runWatch(t, cluster, "photos", "--from", "oldest"))
}

// feedWriter changes one key, a request at a time, and records the events that the outcomes imply.
type feedWriter struct {
	key string
	// expected holds the ETag of each put, and "" for each delete.
	expected []string
}

// run repeats each request under one token until its outcome is known.
func (w *feedWriter) run(
	ctx context.Context, store *client.Client, isStopped *atomic.Bool, writeCount *atomic.Int64,
) error {
	for index := 0; !isStopped.Load(); index++ {
		name := fmt.Sprint(w.key, "-", index)
		ctx, etag := client.WithIdempotencyToken(ctx, name), ""
		err := client.ErrUnavailable
		for ctx.Err() == nil && (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown)) {
			if index%4 == 3 {
				err = store.Delete(ctx, "photos", w.key, nil)
			} else {
				// The second of 4 requests is refused.
				options := &client.PutOptions{Condition: client.Condition{IfAbsent: index%4 == 1}}
				_, err = store.Put(ctx, "photos", w.key, strings.NewReader(name), options)
				etag = fmt.Sprintf("%x", md5.Sum([]byte(name)))
			}
		}
		if err == nil {
			w.expected = append(w.expected, etag)
			writeCount.Add(1)
		} else if !errors.Is(err, client.ErrPreconditionFailed) {
			return err
		}
	}
	return nil
}

// readEventsUntil reads the feed from its start up to the put of lastKey. Every restartInterval events it continues
// with a new Watch.
func readEventsUntil(
	ctx context.Context, store *client.Client, lastKey string, restartInterval int,
) (events []client.Event, _ error) {
	for cursor := client.FromOldest; ctx.Err() == nil; {
		for event, err := range store.Watch(ctx, "photos", cursor) {
			if errors.Is(err, client.ErrUnavailable) && len(events)%restartInterval == 0 {
				break
			} else if err != nil || event.Object.Key == lastKey {
				return events, err
			}
			if events, cursor = append(events, event), event.Cursor; len(events)%restartInterval == 0 {
				break
			}
		}
	}
	return events, ctx.Err()
}

func waitForIncrease(t *testing.T, writeCount *atomic.Int64, increase int64) {
	t.Helper()
	expected := writeCount.Load() + increase
	testcluster.WaitUntil(t, func() error {
		if actual := writeCount.Load(); actual < expected {
			return fmt.Errorf("%d writes are acknowledged, expected %d", actual, expected)
		}
		return nil
	})
}

func TestFeedEqualsAcknowledgedWritesAcrossFaults(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{CoordinatorCount: 3, VolumeCount: 4})
	ctx, store := t.Context(), cluster.NewClient()
	require.NoError(t, store.EnableFeed(ctx, "photos", nil))
	var (
		isStopped          atomic.Bool
		writeCount         atomic.Int64
		writing, consuming sync.WaitGroup
		writers            [8]feedWriter
		liveEvents         [2][]client.Event
		failures           [len(writers) + len(liveEvents)]error
	)
	for index := range writers {
		writers[index].key = fmt.Sprint("key", index)
		writing.Go(func() { failures[index] = writers[index].run(ctx, store, &isStopped, &writeCount) })
	}
	for index, restartInterval := range [...]int{7, 1 << 30} {
		consumer := cluster.NewClient()
		consuming.Go(func() {
			liveEvents[index], failures[len(writers)+index] = readEventsUntil(ctx, consumer, "last", restartInterval)
		})
	}
	waitForWrites := func() { waitForIncrease(t, &writeCount, 100) }

	for range 2 {
		waitForWrites()
		leader := cluster.WaitForLeader()
		leader.Kill()
		waitForWrites()
		leader.Restart()
		leader = cluster.WaitForLeader()
		leader.Pause()
		waitForWrites()
		leader.Resume()
		waitForWrites()
		testcluster.KillNodes(cluster.Coordinators...)
		for _, node := range cluster.Coordinators {
			node.Start()
		}
		waitForWrites()
		cluster.Volumes[0].Restart()
	}
	isStopped.Store(true)
	writing.Wait()
	mustPutText(t, cluster, "last", "text")
	consuming.Wait()
	require.NoError(t, errors.Join(failures[:]...))

	events, err := readEventsUntil(ctx, store, "last", 1<<30)
	require.NoError(t, err)
	require.Equal(t, [...][]client.Event{events, events}, liveEvents)
	actual := map[string][]string{}
	for index, event := range events {
		require.EqualValues(t, index+1, event.Sequence)
		require.Equal(t, event.Kind == client.EventDelete, event.Object.ETag == "")
		actual[event.Object.Key] = append(actual[event.Object.Key], event.Object.ETag)
	}
	require.Len(t, actual, len(writers))
	for _, writer := range writers {
		require.Equal(t, writer.expected, actual[writer.key], writer.key)
	}
	waitUntilHealthy(cluster)
	cluster.MustRun("fsck")
}

package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// markTime returns a time between the dates of the writes before and after the call.
func markTime() time.Time {
	time.Sleep(time.Second)
	defer time.Sleep(time.Second)
	return time.Now()
}

type actionsByKey = map[string]client.UndeleteAction

// undeleteKeys passes the current time for a missing Until that options require.
func (f *fixture) undeleteKeys(key string, options client.UndeleteOptions) actionsByKey {
	f.t.Helper()
	if options.Until.IsZero() && (options.Recursive || !options.At.IsZero()) {
		options.Until = time.Now()
	}
	actions := actionsByKey{}
	options.OnStep = func(step client.UndeleteStep) error {
		actions[step.Object.Key] = step.Action
		return nil
	}
	_, err := f.Undelete(f.t.Context(), bucket, key, &options)
	require.NoError(f.t, err)
	return actions
}

// connectWithListingHook returns a client that runs hook after its first listing of versions.
func (f *fixture) connectWithListingHook(hook func()) *fixture {
	hook = sync.OnceFunc(hook)
	return f.connect(client.Config{OnCall: func(_ context.Context, call client.Call) {
		if call.Method == "ListVersions" {
			hook()
		}
	}})
}

func TestUndeleteRestoresAPointInTime(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("album/null", []byte("album/null"))
		store.setVersioning(client.VersioningEnabled)
		keys := []string{"album/deleted", "album/overwritten", "album/both", "album/unchanged"}
		for _, key := range append(keys, "album/deleted-earlier", "album/changed-later", "other") {
			store.putContent(key, []byte("first"))
			store.putContent(key, []byte(key))
		}
		store.deleteKeys("album/deleted-earlier")
		options := client.UndeleteOptions{Recursive: true, At: markTime(), DryRun: true}
		for _, key := range []string{"album/overwritten", "album/both", "album/new"} {
			store.putContent(key, nil)
		}
		store.deleteKeys("album/null", "album/deleted", "album/deleted", "album/both", "album/deleted-earlier", "other")
		options.Until = markTime()
		store.deleteKeys("album/changed-later")

		expected := actionsByKey{
			"album/null": "unmark", "album/deleted": "unmark", "album/overwritten": "copy", "album/both": "copy",
			"album/new": "skip-newer", "album/changed-later": "skip-changed",
		}
		history := store.listVersions("")
		require.Equal(t, expected, store.undeleteKeys("album/", options))
		require.Equal(t, history, store.listVersions(""))
		options.DryRun = false
		require.Equal(t, expected, store.undeleteKeys("album/", options))
		for _, key := range append(keys, "album/null") {
			store.requireContent(key, []byte(key))
		}
		store.requireContent("album/new", nil)

		options.DeleteNewer = true
		expected = actionsByKey{"album/new": "delete", "album/changed-later": "skip-changed"}
		require.Equal(t, expected, store.undeleteKeys("album/", options))
		for _, key := range []string{"album/new", "album/deleted-earlier", "album/changed-later", "other"} {
			store.requireAbsent(key)
		}
		for _, version := range history {
			_, err := store.HeadVersion(t.Context(), bucket, version.Key, version.VersionID)
			require.Equal(t, version.IsDeleteMarker, err != nil, "%+v: %v", version, err)
		}
	})
}

func TestUndeleteOfOneKeyLeavesLongerKeys(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningSuspended)
		_, err := store.Undelete(t.Context(), bucket, "cat", nil)
		require.ErrorIs(t, err, client.ErrVersioningNotEnabled)
		store.setVersioning(client.VersioningEnabled)
		expected := store.putContent("cat", []byte("cat"))
		store.putContent("cat2", []byte("cat"))
		store.deleteKeys("cat", "cat2")
		require.Equal(t, actionsByKey{"cat": "unmark"}, store.undeleteKeys("cat", client.UndeleteOptions{}))
		actual, err := store.Head(t.Context(), bucket, "cat")
		require.NoError(t, err)
		expected.Promoted = time.UnixMilli(time.Now().UnixMilli())
		require.Equal(t, expected, actual)
		store.requireAbsent("cat2")
		require.Equal(t, actionsByKey{"cat2": "copy"}, store.undeleteKeys("cat2", client.UndeleteOptions{KeepMarkers: true}))
		require.Len(t, store.listVersions("cat2"), 3)
	})
}

func TestUndeleteCopiesPartsHeadersAndTags(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		ctx, video := t.Context(), generateContent(client.MinPartBytes+100)
		store.setVersioning(client.VersioningEnabled)
		headers, tags := map[string]string{"content-type": "video/mp4"}, map[string]string{"album": "7"}
		upload, err := store.CreateUpload(ctx, bucket, "video", &client.UploadOptions{Headers: headers, Tags: tags})
		require.NoError(t, err)
		first, err := store.PutPart(ctx, upload, 2, bytes.NewReader(video[:client.MinPartBytes]), nil)
		require.NoError(t, err)
		second, err := store.PutPart(ctx, upload, 7, bytes.NewReader(video[client.MinPartBytes:]), nil)
		require.NoError(t, err)
		original, err := store.CompleteUpload(ctx, upload, []client.Part{first, second}, nil)
		require.NoError(t, err)
		clip, err := store.Put(ctx, bucket, "clip", bytes.NewReader(video[:9]),
			&client.PutOptions{Headers: headers, Tags: tags})
		require.NoError(t, err)

		options := client.UndeleteOptions{Recursive: true, At: markTime()}
		store.putContent("video", []byte("mistake"))
		store.putContent("clip", video[:9])
		require.Equal(t, actionsByKey{"video": "copy", "clip": "copy"}, store.undeleteKeys("", options))
		require.Empty(t, store.undeleteKeys("", options))
		store.requireContent("video", video)
		for _, expected := range []client.ObjectInfo{original, clip} {
			actual, err := store.Head(ctx, bucket, expected.Key)
			require.NoError(t, err)
			require.Equal(t, expected.ETag, actual.ETag)
			require.Equal(t, "video/mp4", actual.Headers["content-type"])
			require.Equal(t, tags, actual.GetTags())
		}
	})
}

func TestUndeleteYieldsToChangesAfterItsListing(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		for _, key := range []string{"deleted", "overwritten", "deleted-again", "expired", "null-marker"} {
			store.putContent(key, []byte("original"))
		}
		expired := store.putContent("expired", []byte("second"))
		options := client.UndeleteOptions{Recursive: true, At: markTime(), DeleteNewer: true}
		for _, key := range []string{"overwritten", "deleted-again", "new"} {
			store.putContent(key, []byte("mistake"))
		}
		store.setVersioning(client.VersioningSuspended)
		store.deleteKeys("null-marker")
		store.setVersioning(client.VersioningEnabled)
		store.deleteKeys("deleted", "deleted-again", "expired")

		writtenKeys := []string{"deleted", "overwritten", "new"}
		actions := store.connectWithListingHook(func() {
			for _, key := range writtenKeys {
				store.putContent(key, []byte("concurrent"))
			}
			store.deleteKeys("deleted-again")
			err := store.Delete(t.Context(), bucket, "expired", &client.DeleteOptions{VersionID: expired.VersionID})
			require.NoError(t, err)
			store.setVersioning(client.VersioningSuspended)
			store.putContent("null-marker", []byte("concurrent"))
			store.setVersioning(client.VersioningEnabled)
		}).undeleteKeys("", options)

		require.Len(t, actions, 6)
		for key, action := range actions {
			require.Equal(t, client.UndeleteSkipChanged, action, key)
		}
		for _, key := range append(writtenKeys, "null-marker") {
			store.requireContent(key, []byte("concurrent"))
		}
		store.requireAbsent("deleted-again")
		store.requireAbsent("expired")
	})
}

func TestInterruptedUndeleteContinuesAcrossPages(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		const keyCount = 350 // With 3 versions each, a page ends inside a key.
		store.setVersioning(client.VersioningEnabled)
		for index := range keyCount {
			store.putContent(fmt.Sprint(index), nil)
			store.deleteKeys(fmt.Sprint(index), fmt.Sprint(index))
		}
		errInterrupted := errors.New("interrupted")
		result, err := store.Undelete(t.Context(), bucket, "", &client.UndeleteOptions{
			Recursive: true, Until: time.Now(), OnStep: func(client.UndeleteStep) error { return errInterrupted },
		})
		require.ErrorIs(t, err, errInterrupted)
		remaining := store.undeleteKeys("", client.UndeleteOptions{Recursive: true})
		require.NotEmpty(t, remaining)
		require.Len(t, remaining, keyCount-result.KeyCounts[client.UndeleteUnmark])
		require.Len(t, store.listVersions(""), keyCount)
	})
}

func TestUnreadableVersionDoesNotStopUndelete(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		lost, volumes := store.putContent("lost", []byte("original")), store.findVolumes("lost")
		store.putContent("readable", []byte("original"))
		options := &client.UndeleteOptions{Recursive: true, At: markTime()}
		store.putContent("lost", []byte("mistake"))
		store.putContent("readable", []byte("mistake"))
		options.Until = markTime()
		for _, volume := range volumes {
			require.NoError(t, store.cluster.LoseReplicas(volume.Address, protocol.TransactionID(lost.Version)))
		}
		require.NoError(t, store.cluster.WaitUntilWritable(len(store.cluster.Volumes)))
		result, err := store.Undelete(t.Context(), bucket, "", options)
		require.ErrorIs(t, err, client.ErrUnreadable)
		require.Equal(t, map[client.UndeleteAction]int{"copy": 1, "skip-unreadable": 1}, result.KeyCounts)
		store.requireContent("lost", []byte("mistake"))
		store.requireContent("readable", []byte("original"))
	})
}

func TestUndeleteRestoresNoVersionThatWasAlreadyNoncurrent(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.putContent("deleted", []byte("obsolete"))
		store.putContent("replaced", []byte("obsolete"))
		store.deleteKeys("deleted")
		store.putContent("replaced", []byte("expired"))
		history := store.listVersions("")
		options := client.UndeleteOptions{Recursive: true, At: markTime()}
		store.deleteKeys("deleted", "replaced")
		for _, version := range history {
			if version.IsLatest {
				err := store.Delete(t.Context(), bucket, version.Key, &client.DeleteOptions{VersionID: version.VersionID})
				require.NoError(t, err)
			}
		}
		require.Equal(t, actionsByKey{"deleted": "skip-newer", "replaced": "skip-newer"}, store.undeleteKeys("", options))
		store.requireAbsent("deleted")
		store.requireAbsent("replaced")
	})
}

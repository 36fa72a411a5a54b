package client_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func (f *fixture) setVersioning(versioning client.Versioning) {
	f.t.Helper()
	require.NoError(f.t, f.SetVersioning(f.t.Context(), bucket, versioning))
}

func (f *fixture) deleteKeys(keys ...string) {
	f.t.Helper()
	for _, key := range keys {
		require.NoError(f.t, f.Delete(f.t.Context(), bucket, key, nil))
	}
}

func (f *fixture) listVersions(prefix string) (versions []client.VersionInfo) {
	f.t.Helper()
	for version, err := range f.ListAllVersions(f.t.Context(), bucket, prefix) {
		require.NoError(f.t, err)
		versions = append(versions, version)
	}
	return versions
}

func TestOpenVersionOutlivesItsOverwrite(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		expected := generateContent(videoBytes)
		store.putContent("video", expected)
		store.SetMaxLookupBytes(1)
		object, err := store.Get(t.Context(), bucket, "video", nil)
		require.NoError(t, err)
		file, err := store.Open(t.Context(), bucket, "video")
		require.NoError(t, err)
		store.putContent("video", []byte("new"))
		store.deleteKeys("video")
		for _, reader := range []io.ReadCloser{object, file} {
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, computeETag(expected), computeETag(actual))
			require.NoError(t, reader.Close())
		}
	})
}

func TestDeleteAllVersionsMakesNoVersionCurrent(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		ctx := t.Context()
		store.putContent("user/1/a", []byte("null"))
		store.setVersioning(client.VersioningEnabled)
		for range 100 {
			for _, key := range []string{"user/1/a", "user/1/b", "user/10/a"} {
				store.putContent(key, nil)
			}
		}
		store.deleteKeys("user/1/b")
		require.NoError(t, store.EnableFeed(ctx, bucket, nil))
		counts, err := store.DeleteAllVersions(ctx, bucket, "user/1/", nil)
		require.NoError(t, err)
		require.Zero(t, counts)
		for _, isDryRun := range []bool{true, false} {
			options := &client.DeleteAllVersionsOptions{Recursive: true, DryRun: isDryRun}
			counts, err = store.DeleteAllVersions(ctx, bucket, "user/1/", options)
			require.NoError(t, err)
			require.Equal(t, client.VersionCounts{ObjectCount: 201, DeleteMarkerCount: 1, Bytes: 4}, counts)
		}
		require.Len(t, store.listVersions(""), 100)
		eventCounts := map[client.EventKind]int{}
		for page, err := range store.WatchPages(ctx, bucket, client.FromOldest) {
			require.NoError(t, err)
			for _, event := range page.Events {
				eventCounts[event.Kind]++
			}
			if page.RemainingCount == 0 {
				break
			}
		}
		require.Equal(t, map[client.EventKind]int{client.EventDeleteVersion: 202, client.EventDelete: 1}, eventCounts)
	})
}

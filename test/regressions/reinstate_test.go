package regressions

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// The second recovery leaves what an interruption between the put and the removal of the recovered copy would.
func TestRepeatedReinstatementUndoesNoDelete(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		keys := []string{"small", "large", "rewritten"}
		f.putContent("small", []byte("small"))
		f.putContent("large", generateContent(1, protocol.MaxChunkBytes+1))
		f.putContent("rewritten", []byte("before the restore"))
		f.restoreCluster(path)
		entries, _ := f.recoverWrites()
		list := []retained.Entry{entries["small"][0], entries["large"][0], entries["rewritten"][0]}
		f.putContent("rewritten", []byte("after the recovery"))
		require.Len(t, f.reinstate(list...), 1)

		for _, key := range keys {
			require.NoError(t, f.store.Delete(t.Context(), bucket, key, nil))
		}
		_, summary := f.recoverWrites()
		require.Equal(t, len(keys), summary.RecoveredCount)
		refusals := f.reinstate(list...)
		for _, key := range keys {
			f.requireAbsent(key)
		}
		require.Len(t, refusals, len(keys))

		markers, err := f.store.List(t.Context(), summary.Bucket, &client.ListOptions{Prefix: "_reinstated/"})
		require.NoError(t, err)
		for _, marker := range markers.Objects {
			require.NoError(t, f.store.Delete(t.Context(), summary.Bucket, marker.Key, nil))
		}
		require.Empty(t, f.reinstate(list...))
		f.requireObject(bucket, "small", []byte("small"))
	})
}

func TestReinstatementKeepsOriginalIfVersioningBeganAfterBackup(t *testing.T) {
	for _, variant := range []string{"unversioned", "suspended", "moved replicas"} {
		t.Run(variant, func(t *testing.T) {
			runWithRestorableCluster(t, shortGraceConfig, func(t *testing.T, f *restoreFixture) {
				if variant == "suspended" {
					require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningSuspended))
				}
				var original client.ObjectInfo
				f.runWithoutVolumes(f.cluster.Volumes[3:], func() { original = f.putContent("photo", []byte("original")) })
				path, _ := f.createBackup()
				if variant == "moved replicas" {
					f.emptyVolumes(f.cluster.Volumes[:3])
				}
				require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
				edit := f.putContent("photo", []byte("edit"))
				f.restoreCluster(path)
				entries, _ := f.recoverWrites()
				list := slices.DeleteFunc(entries["photo"], func(entry retained.Entry) bool { return entry.ETag != edit.ETag })

				refusals := f.reinstate(list...)
				require.Len(t, refusals, 1)
				require.ErrorContains(t, refusals[0], "would destroy its present content")
				require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
				require.Empty(t, f.reinstate(list...))
				f.requireObject(bucket, "photo", []byte("edit"))
				null, err := f.store.HeadVersion(t.Context(), bucket, "photo", client.NullVersionID)
				require.NoError(t, err)
				require.Equal(t, original.ETag, null.ETag)
			})
		})
	}
}

// The marker appears after the last check of the null version. The delay lets the suspension precede the commit.
func TestReinstatementKeepsNullVersionDuringSuspension(t *testing.T) {
	for name, size := range map[string]int{"one chunk": 100, "two chunks": protocol.MaxChunkBytes + 1} {
		t.Run(name, func(t *testing.T) {
			runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
				original := f.putContent("photo", []byte("original"))
				require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
				path, _ := f.createBackup()
				f.putContent("photo", generateContent(1, size))
				f.restoreCluster(path)
				entries, summary := f.recoverWrites()
				other := f.store
				f.store = f.connectClient("delayed", 0)
				for _, node := range f.cluster.Coordinators {
					f.cluster.Fabric.SetDelay("delayed", node.Name, 50*time.Millisecond)
				}
				result := make(chan error, 1)
				go func() {
					for {
						page, err := other.List(t.Context(), summary.Bucket, &client.ListOptions{Prefix: "_reinstated/"})
						if err != nil || len(page.Objects) > 0 {
							result <- errors.Join(err, other.SetVersioning(t.Context(), bucket, client.VersioningSuspended))
							return
						}
						time.Sleep(5 * time.Millisecond)
					}
				}()
				refusals := f.reinstate(entries["photo"]...)
				require.NoError(t, <-result)

				null, err := f.store.HeadVersion(t.Context(), bucket, "photo", client.NullVersionID)
				require.NoError(t, err)
				require.Equal(t, original.ETag, null.ETag)
				require.Len(t, refusals, 1)
				require.ErrorContains(t, refusals[0], "is not enabled")
			})
		})
	}
}

func TestReinstatementReplacesFreedContentWithoutForce(t *testing.T) {
	runWithRestorableCluster(t, shortGraceConfig, func(t *testing.T, f *restoreFixture) {
		f.putContent("photo", []byte("original"))
		path, _ := f.createBackup()
		f.putContent("photo", []byte("edit"))
		time.Sleep(2 * time.Minute)
		f.restoreCluster(path)
		entries, _ := f.recoverWrites()
		require.Empty(t, f.reinstate(entries["photo"]...))
		f.requireObject(bucket, "photo", []byte("edit"))
	})
}

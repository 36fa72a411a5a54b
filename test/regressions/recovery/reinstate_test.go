package recovery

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
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// The second recovery leaves what an interruption between the put and the removal of the recovered copy would.
func TestRepeatedReinstatementUndoesNoDelete(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		keys := []string{"small", "large", "rewritten"}
		f.PutContent("small", []byte("small"))
		f.PutContent("large", harness.GenerateContent(1, protocol.MaxChunkBytes+1))
		f.PutContent("rewritten", []byte("before the restore"))
		f.RestoreCluster(path)
		entries, _ := f.RecoverWrites()
		list := []retained.Entry{entries["small"][0], entries["large"][0], entries["rewritten"][0]}
		f.PutContent("rewritten", []byte("after the recovery"))
		require.Len(t, reinstate(f, list...), 1)

		for _, key := range keys {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		}
		_, summary := f.RecoverWrites()
		require.Equal(t, len(keys), summary.RecoveredCount)
		refusals := reinstate(f, list...)
		for _, key := range keys {
			requireAbsent(f, key)
		}
		require.Len(t, refusals, len(keys))

		markers, err := f.Store.List(t.Context(), summary.Bucket, &client.ListOptions{Prefix: "_reinstated/"})
		require.NoError(t, err)
		for _, marker := range markers.Objects {
			require.NoError(t, f.Store.Delete(t.Context(), summary.Bucket, marker.Key, nil))
		}
		require.Empty(t, reinstate(f, list...))
		f.RequireObject(harness.Bucket, "small", []byte("small"))
	})
}

func TestReinstatementKeepsOriginalIfVersioningBeganAfterBackup(t *testing.T) {
	for _, variant := range []string{"unversioned", "suspended", "moved replicas"} {
		t.Run(variant, func(t *testing.T) {
			harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
				if variant == "suspended" {
					require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningSuspended))
				}
				var original client.ObjectInfo
				f.RunWithoutVolumes(f.Cluster.Volumes[3:], func() { original = f.PutContent("photo", []byte("original")) })
				path, _ := f.CreateBackup()
				if variant == "moved replicas" {
					f.EmptyVolumes(f.Cluster.Volumes[:3])
				}
				require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
				edit := f.PutContent("photo", []byte("edit"))
				f.RestoreCluster(path)
				entries, _ := f.RecoverWrites()
				list := slices.DeleteFunc(entries["photo"], func(entry retained.Entry) bool { return entry.ETag != edit.ETag })

				refusals := reinstate(f, list...)
				require.Len(t, refusals, 1)
				require.ErrorContains(t, refusals[0], "would destroy its present content")
				require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
				require.Empty(t, reinstate(f, list...))
				f.RequireObject(harness.Bucket, "photo", []byte("edit"))
				null, err := f.Store.HeadVersion(t.Context(), harness.Bucket, "photo", client.NullVersionID)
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
			harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
				original := f.PutContent("photo", []byte("original"))
				require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
				path, _ := f.CreateBackup()
				f.PutContent("photo", harness.GenerateContent(1, size))
				f.RestoreCluster(path)
				entries, summary := f.RecoverWrites()
				other := f.Store
				f.Store = f.ConnectClient("delayed", 0)
				for _, node := range f.Cluster.Coordinators {
					f.Cluster.Fabric.SetDelay("delayed", node.Name, 50*time.Millisecond)
				}
				result := make(chan error, 1)
				go func() {
					for {
						page, err := other.List(t.Context(), summary.Bucket, &client.ListOptions{Prefix: "_reinstated/"})
						if err != nil || len(page.Objects) > 0 {
							result <- errors.Join(err, other.SetVersioning(t.Context(), harness.Bucket, client.VersioningSuspended))
							return
						}
						time.Sleep(5 * time.Millisecond)
					}
				}()
				refusals := reinstate(f, entries["photo"]...)
				require.NoError(t, <-result)

				null, err := f.Store.HeadVersion(t.Context(), harness.Bucket, "photo", client.NullVersionID)
				require.NoError(t, err)
				require.Equal(t, original.ETag, null.ETag)
				require.Len(t, refusals, 1)
				require.ErrorContains(t, refusals[0], "is not enabled")
			})
		})
	}
}

func TestReinstatementReplacesFreedContentWithoutForce(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
		f.PutContent("photo", []byte("original"))
		path, _ := f.CreateBackup()
		f.PutContent("photo", []byte("edit"))
		time.Sleep(2 * time.Minute)
		f.RestoreCluster(path)
		entries, _ := f.RecoverWrites()
		require.Empty(t, reinstate(f, entries["photo"]...))
		f.RequireObject(harness.Bucket, "photo", []byte("edit"))
	})
}

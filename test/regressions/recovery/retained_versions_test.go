package recovery

import (
	"fmt"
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

// A copy that repair made after the backup looks like a later write. Reinstating it would undo a delete.
func TestNoncurrentVersionThatMovedAfterBackupIsNoLaterWrite(t *testing.T) {
	for _, drainedCount := range []int{1, 3} {
		t.Run(fmt.Sprint(drainedCount, " replicas"), func(t *testing.T) {
			harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
				contents, versionIDs := putDeletedVersionsOnFirstVolumes(f)
				path, _ := f.CreateBackup()
				for _, node := range f.Cluster.Volumes[:drainedCount] {
					require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(node).ID, true))
					require.NoError(t, f.Admin.WaitForDrain(t.Context(), f.GetVolumeReport(node), harness.IgnoreProgress))
				}
				time.Sleep(12 * time.Minute) // The deletion grace.
				f.RestoreCluster(path)

				entries, summary := f.RecoverWrites()
				require.NoError(t, summary.GetError())
				require.Len(t, entries, drainedCount/3*len(contents))
				for key, keyEntries := range entries {
					for _, entry := range keyEntries {
						require.EqualValues(t, versionIDs[key], entry.NoncurrentVersionID, key)
						recovered := f.RequireObject(summary.Bucket, entry.RecoveredKey, contents[key])
						require.Equal(t, harness.VideoHeaders, recovered.Headers)
					}
					_, err := retained.NewReinstatement(keyEntries)
					require.ErrorContains(t, err, "noncurrent version")
				}
				repeated, _ := f.RecoverWrites()
				for key := range entries {
					require.ElementsMatch(t, entries[key], repeated[key])
				}

				preview := previewRelease(f)
				require.Equal(t, drainedCount == 3, preview.CheckRelease(false) != nil, "the release is refused")
			})
		})
	}
}

// putDeletedVersionsOnFirstVolumes leaves null and other versions, of one chunk and of two, behind delete markers.
func putDeletedVersionsOnFirstVolumes(f *harness.RestoreFixture) (map[string][]byte, map[string]client.VersionID) {
	for _, node := range f.Cluster.Volumes[3:] {
		require.NoError(f.T, node.Stop())
	}
	contents, versionIDs := map[string][]byte{}, map[string]client.VersionID{}
	sizes := map[string]int{"photo": 100, "video": protocol.MaxChunkBytes + 1}
	for name, size := range sizes {
		key := "null-" + name
		contents[key], versionIDs[key] = harness.GenerateContent(1, size), client.NullVersionID
		f.PutContent(key, contents[key])
	}
	require.NoError(f.T, f.Store.SetVersioning(f.T.Context(), harness.Bucket, client.VersioningEnabled))
	for key, size := range sizes {
		contents[key] = harness.GenerateContent(2, size)
		versionIDs[key] = f.PutContent(key, contents[key]).VersionID
	}
	for key := range contents {
		require.NoError(f.T, f.Store.Delete(f.T.Context(), harness.Bucket, key, nil))
	}
	for _, node := range f.Cluster.Volumes[3:] {
		node.Start()
	}
	require.NoError(f.T, f.Cluster.WaitUntilWritable(len(f.Cluster.Volumes)))
	return contents, versionIDs
}

func TestVersionsWrittenAfterBackupAreRecoveredAndTheirIDsNotReused(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		first := f.PutContent("photo", []byte("first"))
		path, _ := f.CreateBackup()
		later := []client.ObjectInfo{f.PutContent("photo", []byte("second"))}
		// The restored cluster cannot know of this term from its backup.
		for _, node := range f.Cluster.Coordinators {
			require.NoError(t, node.Stop())
		}
		for _, node := range f.Cluster.Coordinators {
			node.Start()
		}
		later = append(later, f.PutContent("photo", []byte("third")))
		f.RestoreCluster(path)

		for _, text := range []string{"fourth", "fifth"} {
			f.PutContent("photo", []byte(text))
		}
		entries, _ := f.RecoverWrites()
		require.Len(t, entries["photo"], len(later))
		for index, version := range later {
			require.Equal(t, version.ETag, entries["photo"][index].ETag)
			_, err := f.Store.HeadVersion(t.Context(), harness.Bucket, "photo", version.VersionID)
			require.ErrorIs(t, err, client.ErrVersionNotFound)
		}
		require.Empty(t, reinstate(f, entries["photo"][1]))
		f.RequireObject(harness.Bucket, "photo", []byte("third"))
		_, err := f.Store.HeadVersion(t.Context(), harness.Bucket, "photo", first.VersionID)
		require.NoError(t, err)
	})
}

func TestMovedVersionThatAReinstatementMakesNoncurrentIsNotReleasedUnnoticed(t *testing.T) {
	harness.RunWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.RestoreFixture) {
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		key := f.PutKeysOnFirstVolumes(1, 1000)[0]
		moved, err := f.Store.Head(t.Context(), harness.Bucket, key)
		require.NoError(t, err)
		path, _ := f.CreateBackup()
		for _, node := range f.Cluster.Volumes[:3] {
			require.NoError(t, f.Admin.SetDraining(t.Context(), f.GetVolumeReport(node).ID, true))
			require.NoError(t, f.Admin.WaitForDrain(t.Context(), f.GetVolumeReport(node), harness.IgnoreProgress))
		}
		later := f.PutContent(key, []byte("later"))
		time.Sleep(12 * time.Minute) // The deletion grace.
		f.RestoreCluster(path)

		findLine := func(etag string) retained.Entry {
			entries, _ := f.RecoverWrites()
			index := slices.IndexFunc(entries[key], func(entry retained.Entry) bool { return entry.ETag == etag })
			require.GreaterOrEqual(t, index, 0, etag)
			return entries[key][index]
		}
		require.Empty(t, reinstate(f, findLine(later.ETag)))
		require.Error(t, previewRelease(f).CheckRelease(true), "the release is refused")
		require.EqualValues(t, moved.VersionID, findLine(moved.ETag).NoncurrentVersionID)
	})
}

package regressions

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
)

// A copy that repair made after the backup looks like a later write. Reinstating it would undo a delete.
func TestNoncurrentVersionThatMovedAfterBackupIsNoLaterWrite(t *testing.T) {
	for _, drainedCount := range []int{1, 3} {
		t.Run(fmt.Sprint(drainedCount, " replicas"), func(t *testing.T) {
			runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
				contents, versionIDs := f.putDeletedVersionsOnFirstVolumes()
				path, _ := f.createBackup()
				for _, node := range f.cluster.Volumes[:drainedCount] {
					require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(node).ID, true))
					require.NoError(t, f.admin.WaitForDrain(t.Context(), f.getVolumeReport(node), ignoreProgress))
				}
				time.Sleep(12 * time.Minute) // The deletion grace.
				f.restoreCluster(path)

				entries, summary := f.recoverWrites()
				require.NoError(t, summary.GetError())
				require.Len(t, entries, drainedCount/3*len(contents))
				for key, keyEntries := range entries {
					for _, entry := range keyEntries {
						require.EqualValues(t, versionIDs[key], entry.NoncurrentVersionID, key)
						recovered := f.requireObject(summary.Bucket, entry.RecoveredKey, contents[key])
						require.Equal(t, videoHeaders, recovered.Headers)
					}
					_, err := retained.NewReinstatement(keyEntries)
					require.ErrorContains(t, err, "noncurrent version")
				}
				repeated, _ := f.recoverWrites()
				for key := range entries {
					require.ElementsMatch(t, entries[key], repeated[key])
				}

				preview := f.previewRelease()
				require.Equal(t, drainedCount == 3, preview.CheckRelease(false) != nil, "the release is refused")
			})
		})
	}
}

// putDeletedVersionsOnFirstVolumes leaves null and other versions, of one chunk and of two, behind delete markers.
func (f *restoreFixture) putDeletedVersionsOnFirstVolumes() (map[string][]byte, map[string]client.VersionID) {
	for _, node := range f.cluster.Volumes[3:] {
		require.NoError(f.t, node.Stop())
	}
	contents, versionIDs := map[string][]byte{}, map[string]client.VersionID{}
	sizes := map[string]int{"photo": 100, "video": protocol.MaxChunkBytes + 1}
	for name, size := range sizes {
		key := "null-" + name
		contents[key], versionIDs[key] = generateContent(1, size), client.NullVersionID
		f.putContent(key, contents[key])
	}
	require.NoError(f.t, f.store.SetVersioning(f.t.Context(), bucket, client.VersioningEnabled))
	for key, size := range sizes {
		contents[key] = generateContent(2, size)
		versionIDs[key] = f.putContent(key, contents[key]).VersionID
	}
	for key := range contents {
		require.NoError(f.t, f.store.Delete(f.t.Context(), bucket, key, nil))
	}
	for _, node := range f.cluster.Volumes[3:] {
		node.Start()
	}
	require.NoError(f.t, f.cluster.WaitUntilWritable(len(f.cluster.Volumes)))
	return contents, versionIDs
}

func TestVersionsWrittenAfterBackupAreRecoveredAndTheirIDsNotReused(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		first := f.putContent("photo", []byte("first"))
		path, _ := f.createBackup()
		later := []client.ObjectInfo{f.putContent("photo", []byte("second"))}
		// The restored cluster cannot know of this term from its backup.
		for _, node := range f.cluster.Coordinators {
			require.NoError(t, node.Stop())
		}
		for _, node := range f.cluster.Coordinators {
			node.Start()
		}
		later = append(later, f.putContent("photo", []byte("third")))
		f.restoreCluster(path)

		for _, text := range []string{"fourth", "fifth"} {
			f.putContent("photo", []byte(text))
		}
		entries, _ := f.recoverWrites()
		require.Len(t, entries["photo"], len(later))
		for index, version := range later {
			require.Equal(t, version.ETag, entries["photo"][index].ETag)
			_, err := f.store.HeadVersion(t.Context(), bucket, "photo", version.VersionID)
			require.ErrorIs(t, err, client.ErrVersionNotFound)
		}
		require.Empty(t, f.reinstate(entries["photo"][1]))
		f.requireObject(bucket, "photo", []byte("third"))
		_, err := f.store.HeadVersion(t.Context(), bucket, "photo", first.VersionID)
		require.NoError(t, err)
	})
}

func TestMovedVersionThatAReinstatementMakesNoncurrentIsNotReleasedUnnoticed(t *testing.T) {
	runWithRestorableCluster(t, clustertest.Config{}, func(t *testing.T, f *restoreFixture) {
		require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		key := f.putKeysOnFirstVolumes(1, 1000)[0]
		moved, err := f.store.Head(t.Context(), bucket, key)
		require.NoError(t, err)
		path, _ := f.createBackup()
		for _, node := range f.cluster.Volumes[:3] {
			require.NoError(t, f.admin.SetDraining(t.Context(), f.getVolumeReport(node).ID, true))
			require.NoError(t, f.admin.WaitForDrain(t.Context(), f.getVolumeReport(node), ignoreProgress))
		}
		later := f.putContent(key, []byte("later"))
		time.Sleep(12 * time.Minute) // The deletion grace.
		f.restoreCluster(path)

		findLine := func(etag string) retained.Entry {
			entries, _ := f.recoverWrites()
			index := slices.IndexFunc(entries[key], func(entry retained.Entry) bool { return entry.ETag == etag })
			require.GreaterOrEqual(t, index, 0, etag)
			return entries[key][index]
		}
		require.Empty(t, f.reinstate(findLine(later.ETag)))
		require.Error(t, f.previewRelease().CheckRelease(true), "the release is refused")
		require.EqualValues(t, moved.VersionID, findLine(moved.ETag).NoncurrentVersionID)
	})
}

package test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/testcluster"
)

// noncurrentVersionCount is the number of noncurrent versions that putVersionHistories leaves.
const noncurrentVersionCount = 9

type storedVersion struct {
	key     string
	id      client.VersionID
	content []byte
}

// putVersionHistories writes three versions each of a photo, a video, a deleted photo and a photo whose null version
// was written while versioning was suspended. The result begins with the photo's null version.
func putVersionHistories(t *testing.T, cluster *testcluster.Cluster) (versions []storedVersion) {
	store := cluster.NewClient()
	putKeys := func(keys ...string) {
		for _, key := range keys {
			content := testcluster.GenerateContent(10_000)
			if key == "video" {
				content = testcluster.GenerateContent(protocol.MaxChunkBytes + 1)
			}
			info, err := store.Put(t.Context(), "photos", key, bytes.NewReader(content), nil)
			require.NoError(t, err)
			versions = append(versions, storedVersion{key, cmp.Or(info.VersionID, client.NullVersionID), content})
		}
	}
	putKeys("photo", "video", "deleted")
	require.NoError(t, store.SetVersioning(t.Context(), "photos", client.VersioningEnabled))
	putKeys("photo", "video", "deleted", "suspended")
	require.NoError(t, store.SetVersioning(t.Context(), "photos", client.VersioningSuspended))
	putKeys("suspended")
	require.NoError(t, store.SetVersioning(t.Context(), "photos", client.VersioningEnabled))
	putKeys("photo", "video", "deleted", "suspended")
	require.NoError(t, store.Delete(t.Context(), "photos", "deleted", nil))
	return versions
}

// requireVersions reads versions, and requires 3 intact replicas of each.
func requireVersions(t *testing.T, cluster *testcluster.Cluster, versions []storedVersion) {
	t.Helper()
	store := cluster.NewClient()
	for _, version := range versions {
		object, err := store.Get(t.Context(), "photos", version.key, &client.GetOptions{VersionID: version.id})
		require.NoError(t, err, "version %s of %s", version.id, version.key)
		actual, err := io.ReadAll(object)
		require.NoError(t, cmp.Or(err, object.Close()))
		require.True(t, bytes.Equal(version.content, actual), "content of version %s of %s", version.id, version.key)
	}
	requireFailure(t, cluster.Run("get", "photos/deleted"), exitNotFound, "deleted")
	var result fsck.Result
	cluster.RunJSON(&result, "fsck", "--deep")
	require.Equal(t, len(versions)-noncurrentVersionCount, result.KeyCount)
	require.Equal(t, noncurrentVersionCount, result.NoncurrentCount)
}

// replaceDisks makes every replica on volumes a copy.
func replaceDisks(cluster *testcluster.Cluster, volumes ...*testcluster.Node) {
	for _, volume := range volumes {
		volume.WipeData()
		volume.Restart()
		waitUntilHealthy(cluster)
	}
}

func TestVersionsSurviveTheLossOfEveryDiskInTurn(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	versions := putVersionHistories(t, cluster)
	replaceDisks(cluster, cluster.Volumes...)
	requireVersions(t, cluster, versions)
}

func TestVersionsSurviveTheDrainOfAllTheirVolumes(t *testing.T) {
	options := smallCluster
	options.Environment = []string{shortDeletionGrace} // The third removal waits for it.
	cluster := startCluster(t, options)
	versions := putVersionHistories(t, cluster)
	for _, volume := range cluster.Volumes[:protocol.ReplicaCount] {
		cluster.AddNode(manifest.RoleVolume).WaitUntilReady()
		waitUntilHealthy(cluster)
		cluster.MustRun("volume", "drain", volume.Name)
		cluster.MustRun("volume", "remove", volume.Name, "--yes")
		volume.WaitForExit()
	}
	requireVersions(t, cluster, versions)
}

func TestAuditRestoresTheVersionsThatAnOldDiskLacks(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	volume := cluster.Volumes[0]
	snapshot := volume.SnapshotData()
	volume.Restart()
	waitUntilHealthy(cluster)
	versions := putVersionHistories(t, cluster)
	volume.RestoreData(snapshot)
	volume.Restart()
	waitUntilHealthy(cluster)
	requireVersions(t, cluster, versions)
}

func TestScrubberKeepsVersionsAndHasCorruptOnesRepaired(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	versions := putVersionHistories(t, cluster)
	replaceDisks(cluster, cluster.Volumes[0])
	copiedCount := getReport(cluster).Repair.CopiedCount
	var payloads [][]byte
	for _, version := range versions {
		if version.key == "deleted" || version.key == "suspended" {
			payloads = append(payloads, readStoredVersion(t, cluster, version.key, version.id, 0))
		}
	}
	// The first volume holds copies, and the second originals.
	for _, volume := range cluster.Volumes[:2] {
		for _, payload := range payloads {
			corruptPayload(t, volume, payload)
			copiedCount++
		}
		volume.Restart()
		testcluster.WaitUntil(t, func() error {
			if actual := getReport(cluster).Repair.CopiedCount; actual != copiedCount {
				return fmt.Errorf("%d replicas were copied, expected %d", actual, copiedCount)
			}
			return nil
		})
		waitForScrubPass(t, volume)
	}
	requireVersions(t, cluster, versions)
	require.Regexp(t, `Version +null \(noncurrent\)\n`, cluster.MustRun("stat", "photos/deleted", "--version-id", "null"))
	requireFailure(t, cluster.Run("stat", "photos/absent", "--version-id", "null"), exitNotFound, "version null")
	requireFailure(t, cluster.Run("stat", "photos/photo", "--version-id", ""), exitUsage, "version ID")
}

func TestVersionsSurviveBackupAndRestore(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	versions := putVersionHistories(t, cluster)
	replaceDisks(cluster, cluster.Volumes[0])
	path, _ := createBackup(t, cluster)
	require.Contains(t, cluster.MustRun("backup", "verify", path), "3 objects and 9 noncurrent versions")
	require.Contains(t, cluster.MustRun("dump", "backup", path), versions[3].id)

	moveVolumes(t, cluster, restoreOnEmptyDisks(cluster, path).ClusterID)
	recovery := cluster.Run("retained", "recover")
	requireFailure(t, recovery, exitFailure, "another disk has replaced")
	require.Empty(t, recovery.Stdout)
	cluster.MustRun("retained", "release", "--force", "--yes")
	requireVersions(t, cluster, versions)
	bucket, err := cluster.NewClient().GetBucket(t.Context(), "photos")
	require.NoError(t, err)
	require.Equal(t, client.VersioningEnabled, bucket.Versioning)
}

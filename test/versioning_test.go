package test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

type listedVersion struct {
	Key            string
	Modified       time.Time
	ID             string `json:"version_id"`
	IsDeleteMarker bool   `json:"delete_marker"`
}

func runListVersions(t *testing.T, cluster *testcluster.Cluster, path string) (versions []listedVersion) {
	t.Helper()
	for line := range strings.Lines(cluster.MustRun("ls", "--versions", "--recursive", "--json", path)) {
		var version listedVersion
		require.NoError(t, json.Unmarshal([]byte(line), &version))
		versions = append(versions, version)
	}
	return versions
}

func TestProcedureForAMistakenDelete(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	requireFailure(t, cluster.Run("undelete", "photos/album/a"), exitFailure, "bucket versioning enable photos")
	mustPutText(t, cluster, "album/a", "a")
	require.Contains(t, cluster.MustRun("bucket", "versioning", "enable", "photos"), "enabled")
	mustPutText(t, cluster, "album/b", "b")
	at := runListVersions(t, cluster, "photos/album/b")[0].Modified.Format(time.RFC3339Nano)
	mustPutText(t, cluster, "album/b", "mistake")
	requireFailure(t, cluster.Run("rm", "-r", "photos/album/"), exitFailure, "adds delete markers to 2 objects")
	cluster.MustRun("rm", "-r", "--yes", "photos/album/")
	require.Contains(t, cluster.MustRun("bucket", "usage"), "3 versions (9 B) and 2 delete markers")
	cluster.WaitForLeader().Restart()
	waitUntilHealthy(cluster)

	requireFailure(t, cluster.Run("undelete", "-r", "photos/album/"), exitUsage, "need --at")
	requireFailure(t, cluster.Run("undelete", "-r", "photos", "--at", "2026-05-01 09:30:00"), exitUsage, "zone")
	const futureTime = "2999-01-01T00:00:00Z"
	requireFailure(t, cluster.Run("undelete", "-r", "photos", "--at", at, "--until", futureTime), exitFailure,
		"after the cluster's current time")
	requireFailure(t, cluster.Run("undelete", "photos/album"), exitNotFound, "no versions")
	until := time.Now().Format(time.RFC3339Nano)
	runUndelete := func(arguments ...string) testcluster.Result {
		return cluster.Run(append([]string{"undelete", "--until", until}, arguments...)...)
	}
	requireFailure(t, runUndelete("-r", "photos", "--at", futureTime), exitFailure, "2999")
	requireFailure(t, runUndelete("-r", "photos/albun/", "--at", at), exitNotFound, "no versions")
	requireFailure(t, runUndelete("photos/album/a", "--at", "24h"), exitNotFound, "no object from that time")
	requireFailure(t, runUndelete("-r", "photos/album/", "--at", at), exitFailure, "This restores 2 keys")
	require.Contains(t, cluster.MustRun("undelete", "-r", "photos", "--at", at, "--until", until, "--dry-run"), "album/b")
	require.Empty(t, cluster.MustRun("ls", "photos"))

	arguments := []string{"undelete", "-r", "photos/album/", "--at", at, "--until", until}
	require.Contains(t, cluster.MustRun(append(arguments, "--yes")...), "Restored 2 keys")
	require.Contains(t, cluster.MustRun(arguments...), "Nothing to restore")
	requireObjects(t, cluster, map[string][]byte{"album/a": []byte("a"), "album/b": []byte("b")})
}

func TestCommandsReadAndRemoveVersions(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	cluster.MustRun("bucket", "versioning", "enable", "photos")
	mustPutText(t, cluster, "user/a", "first")
	mustPutText(t, cluster, "user/a", "second")
	cluster.MustRun("bucket", "feed", "enable", "photos")
	require.Contains(t, cluster.MustRun("rm", "photos/user/a"), "delete marker")
	cluster.WaitForMetric("zalstore_bucket_noncurrent_bytes", float64(len("first"+"second")), cluster.Coordinators...)
	versions := runListVersions(t, cluster, "photos")
	require.True(t, versions[0].IsDeleteMarker)
	marker, first := "--version-id="+versions[0].ID, "--version-id="+versions[2].ID
	require.Equal(t, "first", cluster.MustRun("get", "photos/user/a", first))
	cluster.MustRun("tag", "set", "photos/user/a", "state=old", first)
	require.Equal(t, "state=old\n", cluster.MustRun("tag", "show", "photos/user/a", first))
	requireFailure(t, cluster.Run("get", "photos/user/a", marker), exitNotFound, "delete marker")
	requireFailure(t, cluster.Run("rm", "photos/user/a", "--version-id="), exitUsage, "version ID")
	cluster.MustRun("rm", "photos/user/a", marker)
	requireFailure(t, cluster.Run("rm", "photos/user/a", marker), exitNotFound, "version")
	require.Equal(t, "second", cluster.MustRun("get", "photos/user/a"))
	require.Equal(t, []string{"delete user/a", "noncurrent-tags user/a", "delete-version user/a", "put user/a"},
		runWatch(t, cluster, "photos", "--from", "oldest"))

	requireFailure(t, cluster.Run("bucket", "versioning", "suspend", "photos"), exitFailure, "--yes")
	cluster.MustRun("bucket", "versioning", "suspend", "photos", "--yes")
	require.Contains(t, cluster.MustRun("bucket", "versioning", "show", "photos"), "suspended")
	requireFailure(t, cluster.Run("rm", "--all-versions", "--yes", "photos/user/"), exitNotFound, "--recursive")
	requireFailure(t, cluster.Run("rm", "--all-versions", "-r", "photos/user/"), exitFailure, "deletes 2 versions")
	cluster.MustRun("rm", "--all-versions", "-r", "--yes", "photos/user/")
	cluster.MustRun("bucket", "remove", "photos")
}

func TestMirrorFollowsTheCurrentVersions(t *testing.T) {
	runWithEachDestination(t, smallCluster, func(t *testing.T, f *mirrorFixture) {
		f.source.MustRun("bucket", "versioning", "enable", "photos")
		f.destination.MustRun("bucket", "versioning", "enable", "photos")
		for _, content := range []string{"first", "second"} {
			for _, key := range []string{"deleted", "reverted", "trimmed", "erased"} {
				f.put(key, []byte(content), nil)
			}
		}
		requireChanges := func(copiedCount, deletedCount int) {
			t.Helper()
			status := f.mustRunOnce()
			require.EqualValues(t, copiedCount, status.CopiedCount)
			require.EqualValues(t, deletedCount, status.DeletedCount)
			f.requireEqualBuckets()
		}
		requireChanges(4, 0)
		f.source.MustRun("rm", "photos/deleted")
		f.source.MustRun("rm", "photos/erased", "--all-versions", "--yes")
		for index, path := range []string{"photos/reverted", "photos/trimmed"} {
			f.source.MustRun("rm", path, "--version-id", runListVersions(t, f.source, path)[index].ID)
		}
		requireChanges(1, 2)
		f.source.MustRun("undelete", "photos/deleted", "--yes")
		requireChanges(1, 0)
	})
}

func TestMirrorThatSkipsDeletesCopiesAPromotedVersion(t *testing.T) {
	f := newMirrorFixture(t, smallCluster, "--to-cluster")
	f.source.MustRun("bucket", "versioning", "enable", "photos")
	f.destination.MustRun("bucket", "versioning", "enable", "photos")
	f.put("key", []byte("original"), nil)
	f.put("key", []byte("mistake"), nil)
	f.mustRunOnce("--skip-deletes")
	f.source.MustRun("rm", "photos/key", "--version-id", runListVersions(t, f.source, "photos/key")[0].ID)
	f.mustRunOnce("--skip-deletes")
	f.requireEqualBuckets()
	removed := runListVersions(t, f.destination, "photos/key")[1]
	require.Equal(t, "mistake", f.destination.MustRun("get", "photos/key", "--version-id", removed.ID))
}

// Package compatibility checks that the data of every earlier format still opens. Each file in testdata has the number
// of the release that wrote it. formats-N holds one cluster with large objects, and cells-N all that cluster version 3
// adds. Archives are only ever added:
//
//	go test ./test/compatibility -run TestGenerateArchive -archive testdata/formats-5.tar.gz
//	go test ./test/compatibility -run TestGenerateCellsArchive -cells-archive testdata/cells-5.tar.gz
package compatibility

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
	"github.com/zalvora/zalstore/internal/volume"
)

const (
	bucket         = "photos"
	backupFileName = "metadata.zbak"
	corsRules      = "<CORSConfiguration/>"
)

// objectSizes holds every object of an archive.
var objectSizes = map[string]int{
	"empty": 0, "cat.jpg": 70_000, "2026/été & 雪.jpg": 100, "overwritten": 10,
	"two-chunks": 8<<20 + 1, "two-parts": client.MinPartBytes + 1, "only-in-log": 300,
}

var objectHeaders = map[string]string{"content-type": "image/jpeg", "x-amz-meta-camera": "x100"}

// generateContent returns content that depends on key and compresses well.
func generateContent(key string) []byte {
	size := objectSizes[key]
	return bytes.Repeat([]byte(key), size/len(key)+1)[:size]
}

func ignoreProgress(string) {}

type runningCluster struct {
	*clustertest.Cluster
	store *client.Client
	admin *operator.Client
}

func startCluster(t *testing.T, directory string, moveToClusterID protocol.ClusterID) *runningCluster {
	cluster := startNodes(t, directory, moveToClusterID)
	require.NoError(t, cluster.WaitUntilWritable(len(cluster.Volumes)))
	return cluster
}

// startNodes uses the in-memory network, on which the stored addresses are always free.
func startNodes(t *testing.T, directory string, moveToClusterID protocol.ClusterID) *runningCluster {
	longtest.SkipIfShort(t)
	cluster := clustertest.StartNodes(clustertest.Config{
		CoordinatorCount: 1, VolumeCount: 3, FS: disk.OS, Directory: directory,
		ConfigureVolume: func(config *volume.Config) {
			config.CapacityBytes, config.SegmentBytes, config.MoveToClusterID = 256<<20, 1<<20, moveToClusterID
		},
	})
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	store, err := client.New(client.Config{
		Coordinators: cluster.CoordinatorAddresses, Dialer: cluster.NewNetwork("client"),
	})
	require.NoError(t, err)
	admin := cluster.NewOperator()
	t.Cleanup(func() {
		store.Close()
		admin.Close()
	})
	return &runningCluster{Cluster: cluster, store: store, admin: admin}
}

func TestStoredArchivesOpen(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/formats-*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { verifyArchive(t, path) })
		t.Run(filepath.Base(path)+"/restored", func(t *testing.T) {
			t.Parallel() // A restore waits 33 s after its fence.
			verifyRestoredBackup(t, path)
		})
	}
}

func verifyArchive(t *testing.T, path string) {
	ctx, directory := t.Context(), t.TempDir()
	runTar(t, "-xzf", path, "-C", directory)
	cluster := startNodes(t, directory, 0)
	cluster.finishUpgrade(t)
	// The retained objects are a later, a deleted and an overwritten one.
	cluster.verifyContent(t, path, slices.Collect(maps.Keys(objectSizes)), 3)

	summary, err := backup.VerifyFile(ctx, filepath.Join(directory, backupFileName), ignoreProgress)
	require.NoError(t, err)
	require.EqualValues(t, len(objectSizes)-1, summary.ObjectCount)
}

func verifyRestoredBackup(t *testing.T, path string) {
	directory := t.TempDir()
	runTar(t, "-xzf", path, "-C", directory)
	cluster := startNodes(t, directory, 0)
	cluster.waitForVolumes(t)
	clusterID := restoreCoordinator(t, cluster.Cluster, cluster.admin, filepath.Join(directory, backupFileName))
	cluster = startNodes(t, directory, clusterID)
	cluster.finishUpgrade(t)
	sizes := maps.Clone(objectSizes)
	delete(sizes, "only-in-log")
	cluster.verifyContent(t, path, slices.Collect(maps.Keys(sizes)), 4)
}

func (c *runningCluster) waitForVolumes(t *testing.T) (report *operator.VersionReport) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, operator.WaitUntil(ctx, func() (err error) {
		if report, err = c.admin.GetVersionReport(ctx); err == nil && len(report.AbsentVolumes) > 0 {
			return fmt.Errorf("%d volumes are absent", len(report.AbsentVolumes))
		}
		return err
	}))
	return report
}

// finishUpgrade raises a cluster that cannot serve, and leaves any other at its version.
func (c *runningCluster) finishUpgrade(t *testing.T) {
	ctx, report := t.Context(), c.waitForVolumes(t)
	if report.ClusterVersion < protocol.MinServingClusterVersion {
		_, err := c.store.Get(ctx, bucket, "cat.jpg", nil)
		require.ErrorIs(t, err, client.ErrRaiseRequired)
		require.ErrorIs(t, c.store.Delete(ctx, bucket, "cat.jpg", nil), client.ErrRaiseRequired)
		rootKeyPath := filepath.Join(t.TempDir(), "root.key")
		require.NoError(t, c.admin.FinishUpgrade(ctx, report, protocol.SupportedClusterVersion, rootKeyPath))
	}
	require.NoError(t, c.WaitUntilWritable(len(c.Volumes)))
	isEncrypting, err := c.store.IsEncrypting(ctx)
	require.NoError(t, err)
	require.True(t, isEncrypting)
}

// verifyContent requires that the cluster holds keys, and the other content of the archive at path.
func (c *runningCluster) verifyContent(t *testing.T, path string, keys []string, retainedObjectCount int) {
	ctx := t.Context()
	for _, key := range keys {
		object, err := c.store.Get(ctx, bucket, key, nil)
		require.NoError(t, err, key)
		actual, err := io.ReadAll(object)
		require.NoError(t, err, key)
		require.True(t, bytes.Equal(generateContent(key), actual), key)
		require.Equal(t, objectHeaders, object.Headers, key)
	}
	result, err := fsck.CheckCluster(ctx, c.admin, fsck.Options{IsDeep: true, OnProgress: ignoreProgress})
	require.NoError(t, err)
	require.Empty(t, result.Problems)
	require.Equal(t, len(keys), result.KeyCount)
	require.Equal(t, retainedObjectCount*protocol.ReplicaCount, result.RetainedReplicaCount)

	bucketInfo, err := c.store.GetBucket(ctx, bucket)
	require.NoError(t, err)
	require.Equal(t, corsRules, string(bucketInfo.CORS))
	accessKeys, err := c.store.ListAccessKeys(ctx)
	require.NoError(t, err)
	require.Len(t, accessKeys, 1)
	require.Equal(t, "uploader", accessKeys[0].Name)
	require.Equal(t, []client.Grant{{Bucket: "photos", CanWrite: true}}, accessKeys[0].Grants)
	uploads, err := c.store.ListUploads(ctx, bucket, nil)
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	parts, err := c.store.ListParts(ctx, uploads.Uploads[0].Upload, nil)
	require.NoError(t, err)
	_, err = c.store.CompleteUpload(ctx, uploads.Uploads[0].Upload, parts.Parts, nil)
	require.NoError(t, err)
	if filepath.Base(path) != firstArchiveName {
		c.verifyVersions(t)
	}
}

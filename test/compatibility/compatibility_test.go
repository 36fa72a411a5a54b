// Package compatibility checks that the data of every earlier format still opens. testdata holds one archive per set of
// formats. Archives are only ever added:
//
//	go test ./test/compatibility -run TestGenerateArchive -archive testdata/formats-3.tar.gz
package compatibility

import (
	"bytes"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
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

// startCluster uses the in-memory network, on which the stored addresses are always free.
func startCluster(t *testing.T, directory string, moveToClusterID protocol.ClusterID) *runningCluster {
	cluster := clustertest.StartForTest(t, clustertest.Config{
		CoordinatorCount: 1, VolumeCount: 3, FS: disk.OS, Directory: directory,
		ConfigureVolume: func(config *volume.Config) {
			config.CapacityBytes, config.SegmentBytes, config.MoveToClusterID = 256<<20, 1<<20, moveToClusterID
		},
	})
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
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { verifyArchive(t, path) })
	}
}

func verifyArchive(t *testing.T, path string) {
	ctx, directory := t.Context(), t.TempDir()
	runTar(t, "-xzf", path, "-C", directory)
	cluster := startCluster(t, directory, 0)

	for key := range objectSizes {
		object, err := cluster.store.Get(ctx, bucket, key, nil)
		require.NoError(t, err, key)
		actual, err := io.ReadAll(object)
		require.NoError(t, err, key)
		require.True(t, bytes.Equal(generateContent(key), actual), key)
		require.Equal(t, objectHeaders, object.Headers, key)
	}
	result, err := fsck.CheckCluster(ctx, cluster.admin, fsck.Options{IsDeep: true, OnProgress: ignoreProgress})
	require.NoError(t, err)
	require.Empty(t, result.Problems)
	require.Equal(t, len(objectSizes), result.KeyCount)
	require.Equal(t, 3*protocol.ReplicaCount, result.RetainedReplicaCount, "a later, a deleted and an overwritten object")

	bucketInfo, err := cluster.store.GetBucket(ctx, bucket)
	require.NoError(t, err)
	require.Equal(t, corsRules, string(bucketInfo.CORS))
	accessKeys, err := cluster.store.ListAccessKeys(ctx)
	require.NoError(t, err)
	require.Len(t, accessKeys, 1)
	require.Equal(t, "uploader", accessKeys[0].Name)
	require.Equal(t, []client.Grant{{Bucket: "photos", CanWrite: true}}, accessKeys[0].Grants)
	uploads, err := cluster.store.ListUploads(ctx, bucket, nil)
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	parts, err := cluster.store.ListParts(ctx, uploads.Uploads[0].Upload, nil)
	require.NoError(t, err)
	_, err = cluster.store.CompleteUpload(ctx, uploads.Uploads[0].Upload, parts.Parts, nil)
	require.NoError(t, err)

	summary, err := backup.VerifyFile(ctx, filepath.Join(directory, backupFileName), ignoreProgress)
	require.NoError(t, err)
	require.EqualValues(t, len(objectSizes)-1, summary.ObjectCount)
	if filepath.Base(path) != firstArchiveName {
		cluster.verifyVersions(t)
	}
}

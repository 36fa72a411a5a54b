package test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/testcluster"
)

// putStripedPhotos converts count new objects with a rule that the command line adds, and waits for the backup that
// 'zalstore dev' takes.
func putStripedPhotos(t *testing.T, cluster *testcluster.Cluster, count int) map[string][]byte {
	store, contents := cluster.NewClient(), map[string][]byte{}
	for index := range count {
		key := fmt.Sprint("photo-", index)
		contents[key] = testcluster.GenerateContent(400_000)
		_, err := store.Put(t.Context(), "photos", key, bytes.NewReader(contents[key]), nil)
		require.NoError(t, err)
	}
	require.Equal(t, "Rule cold, for photos/*:\n  converts objects to stripes (STANDARD_IA) 1s after their last write\n",
		cluster.MustRun(strings.Fields("bucket lifecycle add photos cold --all-keys --transition-after 1s --yes")...))
	testcluster.WaitUntil(t, func() error {
		if stripes := getReport(cluster).Stripes; stripes.ChunkCount != uint64(count) || stripes.FormerReplicaBytes != 0 {
			return fmt.Errorf("the report is %+v, expected %d stripes without former replicas", stripes, count)
		}
		return nil
	})
	return contents
}

func TestS3ReportsStorageClassOfConvertedObjects(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{CoordinatorCount: 1, VolumeCount: 6})
	sdk, ctx, bucket, key := testcluster.NewS3Client(cluster.Manifest.S3), t.Context(), new("photos"), new("photo-0")
	contents := putStripedPhotos(t, cluster, 1)
	require.NoError(t, sdk.PutBytes(ctx, *bucket, "thumbnail", []byte("content")))

	head, err := sdk.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	require.Equal(t, types.StorageClassStandardIa, head.StorageClass)
	attributes, err := sdk.GetObjectAttributes(ctx, &s3.GetObjectAttributesInput{
		Bucket: bucket, Key: key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesStorageClass},
	})
	require.NoError(t, err)
	require.Equal(t, types.StorageClassStandardIa, attributes.StorageClass)
	page, err := sdk.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, types.ObjectStorageClassStandardIa, page.Contents[0].StorageClass)
	require.Equal(t, types.ObjectStorageClassStandard, page.Contents[1].StorageClass)
	require.Contains(t, cluster.MustRun("status"), "STANDARD_IA in 1 stripe")
	_, err = sdk.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: bucket, Key: new("copy"), CopySource: new(*bucket + "/" + *key), StorageClass: head.StorageClass,
	})
	require.NoError(t, err)

	testcluster.KillNodes(cluster.Volumes[0])
	actual, err := sdk.GetBytes(ctx, *bucket, *key)
	require.NoError(t, err)
	require.True(t, bytes.Equal(contents[*key], actual))
}

func TestStripedObjectsMoveToAnotherCell(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{CellCount: 2, CoordinatorCount: 1, VolumeCount: 6})
	contents := putStripedPhotos(t, cluster, 12)
	status, err := cluster.NewOperator().GetLeaderStatus(t.Context())
	require.NoError(t, err)
	require.NotZero(t, status.Stripes.Counts.CountChunks(), "stripes of the source")
	cluster.MustRun("cell", "move", "--slots", "0-2047", "--to", "1", "--yes",
		"--backup-dir", filepath.Join(t.TempDir(), "backups"))
	requireObjects(t, cluster, contents)
	cluster.MustRun("fsck", "--deep")
}

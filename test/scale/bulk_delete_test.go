//go:build scale

package scale

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/test/testcluster"
)

var bulkKeyCount = flag.Int("bulk-keys", 40_000, "number of objects in each round of TestBulkDeleteRate")

// TestBulkDeleteRate compares the rate of DeleteObjects with that of 256 concurrent puts of 4 KB, through one gateway.
func TestBulkDeleteRate(t *testing.T) {
	const putConcurrency, objectBytes, keysPerRequest = 256, 4000, 1000
	cluster := testcluster.Start(t, testcluster.Options{
		CoordinatorCount: 3, VolumeCount: 6, GatewayCount: 1, Executable: getExecutable(t),
	})
	sdk, store, ctx := testcluster.NewS3Client(cluster.Manifest.S3), cluster.NewClient(), t.Context()
	bucket, content := "bulk-deletes", testcluster.GenerateContent(objectBytes)
	require.NoError(t, store.CreateBucket(ctx, bucket))
	var objects []types.ObjectIdentifier
	for index := range *bulkKeyCount {
		objects = append(objects, types.ObjectIdentifier{Key: new(fmt.Sprintf("photo-%08d", index))})
	}
	measureRate := func(concurrency, batchSize int, send func([]types.ObjectIdentifier) error) float64 {
		var requests errgroup.Group
		requests.SetLimit(concurrency)
		startTime := time.Now()
		for batch := range slices.Chunk(objects, batchSize) {
			requests.Go(func() error { return send(batch) })
		}
		require.NoError(t, requests.Wait())
		return float64(len(objects)) / time.Since(startTime).Seconds()
	}
	putObject := func(batch []types.ObjectIdentifier) error { return sdk.PutBytes(ctx, bucket, *batch[0].Key, content) }
	deleteObjects := func(batch []types.ObjectIdentifier) error {
		_, err := sdk.DeleteObjects(ctx,
			&s3.DeleteObjectsInput{Bucket: &bucket, Delete: &types.Delete{Objects: batch, Quiet: new(true)}})
		return err
	}
	results := resultTable{t: t, fileName: "bulk-deletes.csv"}
	for _, concurrency := range []int{1, 4} {
		putRate := measureRate(putConcurrency, 1, putObject)
		deleteRate := measureRate(concurrency, keysPerRequest, deleteObjects)
		listing, err := sdk.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &bucket})
		require.NoError(t, err)
		require.Empty(t, listing.Contents)
		results.addRow([]column{
			{"concurrent_requests", float64(concurrency)}, {"puts_per_s", putRate}, {"deleted_keys_per_s", deleteRate},
		})
	}
}

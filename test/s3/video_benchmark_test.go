package s3_test

import (
	"bytes"
	"hash/crc32"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

// BenchmarkVideo transfers one 512 MiB object through one gateway. Run it with a count, such as -benchtime=3x.
func BenchmarkVideo(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Options{Environment: []string{"ZALSTORE_DELETION_GRACE=1s"}})
	sdk, bucket, key := testcluster.NewS3Client(cluster.Manifest.S3), "videos", "video.mp4"
	_, err := sdk.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: &bucket})
	require.NoError(b, err)
	video := fixture.GenerateContent(512 << 20)
	uploadVideo(b, sdk.Client, bucket, key, video)

	b.Run("MultipartUpload", func(b *testing.B) {
		b.SetBytes(int64(len(video)))
		for b.Loop() {
			uploadVideo(b, sdk.Client, bucket, key, video)
		}
	})
	b.Run("Download", func(b *testing.B) {
		b.SetBytes(int64(len(video)))
		expected, buffer := crc32.ChecksumIEEE(video), make([]byte, 1<<20)
		for b.Loop() {
			output, err := sdk.GetObject(b.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
			require.NoError(b, err)
			actual := crc32.NewIEEE()
			_, err = io.CopyBuffer(actual, output.Body, buffer)
			require.NoError(b, err)
			require.Equal(b, expected, actual.Sum32())
		}
	})
}

// uploadVideo uses the part size and the concurrency of the AWS CLI.
func uploadVideo(b *testing.B, sdk *s3.Client, bucket, key string, video []byte) {
	const partBytes, concurrency = 8 << 20, 10
	upload, err := sdk.CreateMultipartUpload(b.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key})
	require.NoError(b, err)
	parts := make([]types.CompletedPart, len(video)/partBytes)
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range parts {
		group.Go(func() error {
			number, body := int32(index+1), bytes.NewReader(video[index*partBytes:][:partBytes])
			output, err := sdk.UploadPart(b.Context(), &s3.UploadPartInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &number, Body: body})
			if err == nil {
				parts[index] = types.CompletedPart{PartNumber: &number, ETag: output.ETag}
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	_, err = sdk.CompleteMultipartUpload(b.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(b, err)
}

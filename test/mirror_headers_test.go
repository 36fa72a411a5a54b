package test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestMirrorCopiesFullLengthTagsAndLatin1Metadata(t *testing.T) {
	runWithEachDestination(t, smallCluster, func(t *testing.T, f *mirrorFixture) {
		ctx, sdk := t.Context(), testcluster.NewS3Client(f.source.Manifest.S3)
		bucket, metadata := new("photos"), map[string]string{"caption": "caf\xe9"}
		_, err := sdk.PutObject(ctx, &s3.PutObjectInput{
			Bucket: bucket, Key: new("photo"), Metadata: metadata, Body: bytes.NewReader([]byte("photo")),
		})
		require.NoError(t, err)
		upload, err := sdk.CreateMultipartUpload(ctx,
			&s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("video"), Metadata: metadata})
		require.NoError(t, err)
		part, err := sdk.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
			Body: bytes.NewReader([]byte("video")),
		})
		require.NoError(t, err)
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}
		_, err = sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: parts,
		})
		require.NoError(t, err)
		keys, tags := []string{"photo", "video"}, map[string]string{}
		for index := range 10 {
			tags[fmt.Sprint(index, strings.Repeat("\U00020000", 127))] = strings.Repeat("\U00020000", 256)
		}
		for _, key := range keys {
			require.NoError(t, f.sourceStore.SetTags(ctx, "photos", key, tags))
		}

		result := f.runOnce()
		require.Zero(t, result.ExitCode, result.Stderr)
		for _, key := range keys {
			expected, err := f.sourceStore.Head(ctx, "photos", key)
			require.NoError(t, err)
			actual, err := f.destinationStore.Head(ctx, "photos", key)
			require.NoError(t, err)
			require.Subset(t, actual.Headers, expected.Headers) // S3 adds a default content type.
			require.Equal(t, tags, actual.GetTags())
			require.Equal(t, expected.ETag, actual.ETag)
		}
	})
}

func TestMirrorCopiesFullLengthTagsThatXMLCannotHold(t *testing.T) {
	runWithEachDestination(t, smallCluster, func(t *testing.T, f *mirrorFixture) {
		tags := map[string]string{}
		for index := range 10 {
			tags[fmt.Sprint("\u3000", index, strings.Repeat("\U00020000", 126))] =
				strings.Repeat("\U00020000", 248) + "%E3 +\uFFFD\uFFFF\u3000"
		}
		options := &client.PutOptions{Tags: tags}
		_, err := f.sourceStore.Put(t.Context(), "photos", "photo", strings.NewReader("photo"), options)
		require.NoError(t, err)

		result := f.runOnce()
		require.Zero(t, result.ExitCode, result.Stderr)
		actual, err := f.destinationStore.Head(t.Context(), "photos", "photo")
		require.NoError(t, err)
		require.Equal(t, tags, actual.GetTags())
	})
}

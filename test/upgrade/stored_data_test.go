package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	allowedOrigin = "https://photos.example"
	openUploadKey = "open-upload"
)

// bucketContents is a bucket with one of everything that a cluster stores, and what clients expect to read from it.
type bucketContents struct {
	name     string
	objects  map[string][]byte
	listing  []types.Object
	uploadID *string
	// uploadedPart is the only part of the open upload.
	uploadedPart            []byte
	readOnlyKey, revokedKey manifest.S3
}

// createBucketContents uses gateway, and the command line tool of r.
func (c *mixedCluster) createBucketContents(name string, gateway *node, r release) *bucketContents {
	c.t.Helper()
	ctx, store, command := c.t.Context(), c.newS3Client(gateway, c.Manifest.S3), c.newCommand(r)
	b := &bucketContents{name: name, objects: map[string][]byte{}, uploadedPart: testcluster.GenerateContent(1000)}
	command.MustRun(c.t, "bucket", "create", name)
	command.MustRun(c.t, "bucket", "create", name+"-removed")
	_, err := store.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: new(name + "-removed")})
	require.NoError(c.t, err)
	_, err = store.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: &name, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{
			{AllowedOrigins: []string{allowedOrigin}, AllowedMethods: []string{http.MethodGet}},
		},
	}})
	require.NoError(c.t, err)
	for _, key := range []*manifest.S3{&b.revokedKey, &b.readOnlyKey} {
		output := command.MustRun(c.t, "key", "create", name, "--read", name, "--json")
		require.NoError(c.t, json.Unmarshal([]byte(output), key))
	}
	command.MustRun(c.t, "key", "revoke", b.revokedKey.AccessKeyID, "--yes")

	for _, key := range []string{"overwritten", "deleted"} {
		require.NoError(c.t, store.PutBytes(ctx, name, key, []byte("first version")))
	}
	_, err = store.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: &name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("deleted")}}},
	})
	require.NoError(c.t, err)
	for key, size := range map[string]int{
		"empty": 0, "overwritten": 10, "2026/été & 雪.jpg": 400_000, "two-chunks": protocol.MaxChunkBytes + 1,
	} {
		b.objects[key] = testcluster.GenerateContent(size)
		_, err := store.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &name, Key: &key, Body: bytes.NewReader(b.objects[key]),
			ContentType: new("image/jpeg"), Metadata: objectMetadata,
		})
		require.NoError(c.t, err)
	}
	b.objects["copy"] = b.objects["overwritten"]
	_, err = store.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: &name, Key: new("copy"), CopySource: new(name + "/overwritten"),
	})
	require.NoError(c.t, err)
	b.objects["two-parts"] = testcluster.GenerateContent(client.MinPartBytes + 1)
	c.completeUpload(store, name, "two-parts", c.uploadParts(store, name, "two-parts", b.objects["two-parts"]))
	b.uploadID = c.uploadParts(store, name, openUploadKey, b.uploadedPart)
	b.listing = c.listObjects(store, name)
	require.Len(c.t, b.listing, len(b.objects))
	return b
}

var objectMetadata = map[string]string{"camera": "x100"}

func (c *mixedCluster) uploadParts(store testcluster.S3Client, bucket, key string, content []byte) (uploadID *string) {
	upload, err := store.CreateMultipartUpload(c.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: &bucket, Key: &key, ContentType: new("image/jpeg"), Metadata: objectMetadata,
	})
	require.NoError(c.t, err)
	for index, part := range slices.Collect(slices.Chunk(content, client.MinPartBytes)) {
		_, err := store.UploadPart(c.t.Context(), &s3.UploadPartInput{
			Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(index + 1)),
			Body: bytes.NewReader(part),
		})
		require.NoError(c.t, err)
	}
	return upload.UploadId
}

func (c *mixedCluster) completeUpload(store testcluster.S3Client, bucket, key string, uploadID *string) {
	listed, err := store.ListParts(c.t.Context(), &s3.ListPartsInput{Bucket: &bucket, Key: &key, UploadId: uploadID})
	require.NoError(c.t, err)
	var completed types.CompletedMultipartUpload
	for _, part := range listed.Parts {
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag})
	}
	_, err = store.CompleteMultipartUpload(c.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &bucket, Key: &key, UploadId: uploadID, MultipartUpload: &completed,
	})
	require.NoError(c.t, err)
}

func (c *mixedCluster) listObjects(store testcluster.S3Client, bucket string) []types.Object {
	page, err := store.ListObjectsV2(c.t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket})
	require.NoError(c.t, err)
	return page.Contents
}

// completeOpenUpload turns the open upload of b into an object.
func (c *mixedCluster) completeOpenUpload(b *bucketContents, gateway *node) {
	store := c.newS3Client(gateway, c.Manifest.S3)
	c.completeUpload(store, b.name, openUploadKey, b.uploadID)
	b.objects[openUploadKey], b.uploadID, b.listing = b.uploadedPart, nil, c.listObjects(store, b.name)
	require.Len(c.t, b.listing, len(b.objects))
}

// verifyBucketContents reads all of each bucket through every gateway.
func (c *mixedCluster) verifyBucketContents(buckets ...*bucketContents) {
	c.t.Helper()
	for _, gateway := range c.Gateways {
		for _, b := range buckets {
			c.verifyAccess(b, gateway)
			c.verifyObjects(b, c.newS3Client(gateway, b.readOnlyKey))
			c.verifyOpenUpload(b, c.newS3Client(gateway, c.Manifest.S3))
		}
	}
}

func (c *mixedCluster) verifyAccess(b *bucketContents, gateway *node) {
	ctx := c.t.Context()
	requireCode := func(expected string, err error) {
		var actual smithy.APIError
		require.ErrorAs(c.t, err, &actual)
		require.Equal(c.t, expected, actual.ErrorCode())
	}
	// A gateway learns of a revocation with its next refresh of the access keys.
	testcluster.WaitUntil(c.t, func() error {
		_, err := c.newS3Client(gateway, b.revokedKey).GetBytes(ctx, b.name, "empty")
		if err == nil {
			return fmt.Errorf("%s accepts the revoked key of bucket %s", gateway.Name, b.name)
		}
		requireCode("InvalidAccessKeyId", err)
		return nil
	})
	reader := c.newS3Client(gateway, b.readOnlyKey)
	requireCode("AccessDenied", reader.PutBytes(ctx, b.name, "forbidden", nil))
	_, err := reader.GetBytes(ctx, b.name, "deleted")
	requireCode("NoSuchKey", err)

	url := "http://" + gateway.Address + "/" + b.name + "/empty"
	preflight, err := http.NewRequestWithContext(ctx, http.MethodOptions, url, nil)
	require.NoError(c.t, err)
	preflight.Header = http.Header{"Origin": {allowedOrigin}, "Access-Control-Request-Method": {http.MethodGet}}
	preflight.Close = true
	response, err := http.DefaultClient.Do(preflight)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	require.Equal(c.t, allowedOrigin, response.Header.Get("Access-Control-Allow-Origin"))
}

func (c *mixedCluster) verifyObjects(b *bucketContents, store testcluster.S3Client) {
	require.Equal(c.t, b.listing, c.listObjects(store, b.name))
	for _, listed := range b.listing {
		object, err := store.GetObject(c.t.Context(), &s3.GetObjectInput{Bucket: &b.name, Key: listed.Key})
		require.NoError(c.t, err)
		actual, err := io.ReadAll(object.Body)
		require.NoError(c.t, err)
		require.NoError(c.t, object.Body.Close())
		fixture.RequireSameContent(c.t, b.objects[*listed.Key], actual)
		require.Equal(c.t, listed.ETag, object.ETag)
		require.Equal(c.t, "image/jpeg", *object.ContentType)
		require.Equal(c.t, objectMetadata, object.Metadata)
	}
}

func (c *mixedCluster) verifyOpenUpload(b *bucketContents, store testcluster.S3Client) {
	page, err := store.ListMultipartUploads(c.t.Context(), &s3.ListMultipartUploadsInput{Bucket: &b.name})
	require.NoError(c.t, err)
	if b.uploadID == nil {
		require.Empty(c.t, page.Uploads)
		return
	}
	require.Len(c.t, page.Uploads, 1)
	require.Equal(c.t, b.uploadID, page.Uploads[0].UploadId)
}

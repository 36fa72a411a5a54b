package features_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/test/testcluster"
)

// httpClient keeps a connection for each concurrent request.
var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: requestConcurrency}}

// s3Driver uses the AWS SDK, with its default retries.
type s3Driver struct{ *s3.Client }

func newS3Driver(access manifest.S3) s3Driver {
	options := testcluster.NewS3Client(access).Options()
	options.HTTPClient, options.Retryer = httpClient, nil
	return s3Driver{s3.New(options)}
}

func (s3Driver) limitRequests(count int) (sentCount, concurrency int) {
	return count, requestConcurrency
}

func (d s3Driver) putPhoto(ctx context.Context, bucket string, photo photo) (string, error) {
	output, err := d.PutObject(ctx,
		&s3.PutObjectInput{Bucket: &bucket, Key: &photo.key, Body: bytes.NewReader(photo.content)})
	if err != nil {
		return "", err
	}
	return aws.ToString(output.VersionId), nil
}

func (d s3Driver) getContent(ctx context.Context, bucket, key, versionID string) ([]byte, error) {
	input := &s3.GetObjectInput{Bucket: &bucket, Key: &key}
	if versionID != "" {
		input.VersionId = &versionID
	}
	output, err := d.GetObject(ctx, input)
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

func (d s3Driver) setTag(ctx context.Context, bucket, key, name, value string) error {
	_, err := d.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
		Bucket: &bucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: &name, Value: &value}}},
	})
	return err
}

func (d s3Driver) getTags(ctx context.Context, bucket, key string) (map[string]string, error) {
	output, err := d.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return nil, err
	}
	tags := make(map[string]string)
	for _, tag := range output.TagSet {
		tags[*tag.Key] = *tag.Value
	}
	return tags, nil
}

func (d s3Driver) visitVersionPages(
	ctx context.Context, bucket string, visitPage func(*s3.ListObjectVersionsOutput) error,
) error {
	pages := s3.NewListObjectVersionsPaginator(d,
		&s3.ListObjectVersionsInput{Bucket: &bucket, Prefix: new(accountPrefix)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return err
		}
		if err := visitPage(page); err != nil {
			return err
		}
	}
	return nil
}

func (d s3Driver) countVersions(ctx context.Context, bucket string) (count int, err error) {
	err = d.visitVersionPages(ctx, bucket, func(page *s3.ListObjectVersionsOutput) error {
		count += len(page.Versions) + len(page.DeleteMarkers)
		return nil
	})
	return count, err
}

// undeleteAccount removes all delete markers, because S3 has no operation that returns to a time.
func (d s3Driver) undeleteAccount(ctx context.Context, bucket string, _, _ time.Time) error {
	return d.visitVersionPages(ctx, bucket, func(page *s3.ListObjectVersionsOutput) error {
		return d.deleteVersions(ctx, bucket, nil, page.DeleteMarkers)
	})
}

func (d s3Driver) eraseAccount(ctx context.Context, bucket string) error {
	return d.visitVersionPages(ctx, bucket, func(page *s3.ListObjectVersionsOutput) error {
		return d.deleteVersions(ctx, bucket, page.Versions, page.DeleteMarkers)
	})
}

func (d s3Driver) deleteVersions(
	ctx context.Context, bucket string, versions []types.ObjectVersion, markers []types.DeleteMarkerEntry,
) error {
	var objects []types.ObjectIdentifier
	for _, version := range versions {
		objects = append(objects, types.ObjectIdentifier{Key: version.Key, VersionId: version.VersionId})
	}
	for _, marker := range markers {
		objects = append(objects, types.ObjectIdentifier{Key: marker.Key, VersionId: marker.VersionId})
	}
	if len(objects) == 0 {
		return nil
	}
	output, err := d.DeleteObjects(ctx,
		&s3.DeleteObjectsInput{Bucket: &bucket, Delete: &types.Delete{Objects: objects, Quiet: new(true)}})
	if err == nil && len(output.Errors) > 0 {
		return fmt.Errorf("%d deletes failed, the first with %s", len(output.Errors), *output.Errors[0].Code)
	}
	return err
}

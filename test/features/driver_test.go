package features_test

import (
	"context"
	"testing"
	"time"
)

// driver uses the features through one interface. The methods without a key act on accountPrefix.
type driver interface {
	// limitRequests returns how many of count single requests to send, and how many of them at a time.
	limitRequests(count int) (sentCount, concurrency int)
	putPhoto(ctx context.Context, bucket string, photo photo) (versionID string, err error)
	// getContent returns the current version if versionID is empty.
	getContent(ctx context.Context, bucket, key, versionID string) ([]byte, error)
	setTag(ctx context.Context, bucket, key, name, value string) error
	getTags(ctx context.Context, bucket, key string) (map[string]string, error)
	// countVersions lists the versions and delete markers.
	countVersions(ctx context.Context, bucket string) (int, error)
	undeleteAccount(ctx context.Context, bucket string, at, until time.Time) error
	eraseAccount(ctx context.Context, bucket string) error
}

// nativeDriver adds what S3 has no operation for.
type nativeDriver interface {
	driver
	getObjectCount(ctx context.Context, bucket string) (int, error)
	// countEvents reads the whole feed.
	countEvents(ctx context.Context, bucket string) (int, error)
}

func (s site) runNativeDrivers(b *testing.B, benchmark func(*testing.B, nativeDriver)) {
	b.Run("go", func(b *testing.B) { benchmark(b, goDriver{s.store}) })
	b.Run("cli", func(b *testing.B) { benchmark(b, cliDriver{s.NewCommand()}) })
}

func (s site) runDrivers(b *testing.B, benchmark func(*testing.B, driver)) {
	b.Run("s3", func(b *testing.B) { benchmark(b, newS3Driver(s.Manifest.S3)) })
	s.runNativeDrivers(b, func(b *testing.B, driver nativeDriver) { benchmark(b, driver) })
}

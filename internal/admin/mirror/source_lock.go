package mirror

import (
	"context"
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/bucketlisting"
)

// ErrSourceHasLock refuses a run whose destination could be taken for an equally protected copy.
var ErrSourceHasLock = errors.New(
	"the mirror copies no locks and no noncurrent versions; pass --skip-locks to accept that")

// checkSourceLock runs only at the start, because stopping a running mirror would lose more than it protects.
func checkSourceLock(ctx context.Context, config Config) error {
	if config.SkipsLocks {
		return nil
	}
	bucket, err := config.Source.GetBucket(bucketlisting.WithoutUsage(ctx), config.SourceBucket)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	if bucket.Lock.IsEnabled {
		return fmt.Errorf("bucket %s has Object Lock: %w", config.SourceBucket, ErrSourceHasLock)
	}
	return nil
}

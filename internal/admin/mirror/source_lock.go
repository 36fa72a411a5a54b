package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/bucketlisting"
)

const (
	lockCheckInterval   = time.Minute
	lockWarningInterval = time.Hour
)

// ErrSourceHasLock refuses a run whose destination could be taken for an equally protected copy.
var ErrSourceHasLock = errors.New(
	"the mirror copies no locks and no noncurrent versions; pass --skip-locks to accept that")

// checkSourceLock returns an error that wraps ErrSourceHasLock if the source has Object Lock without config.SkipsLocks.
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

// watchSourceLock logs a lock that was enabled after the start, until ctx ends. It does not stop the run, because the
// destination would then lack the new objects as well as their locks.
func (m *mirror) watchSourceLock(ctx context.Context) {
	for delay := lockCheckInterval; async.Sleep(ctx, delay); {
		if err := checkSourceLock(ctx, m.Config); errors.Is(err, ErrSourceHasLock) {
			m.Logger.Warn("the source has enabled Object Lock, so the next start will be refused", "error", err)
			delay = lockWarningInterval
		}
	}
}

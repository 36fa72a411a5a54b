package client

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

// The longest periods of a [DefaultRetention].
const (
	MaxRetentionDays  = protocol.MaxRetentionDays
	MaxRetentionYears = protocol.MaxRetentionYears
)

// DefaultRetention is given to each new version whose write has no retention, counted from the version's date. It has
// either Days or Years. The zero value is no default.
type DefaultRetention struct {
	Mode        RetentionMode
	Days, Years int
}

// BucketLock describes the Object Lock of a bucket.
type BucketLock struct {
	IsEnabled        bool
	DefaultRetention DefaultRetention
	// IsSuspended means that no version can be removed, because the cluster has lost changes that may have protected
	// it. An operator ends that with 'zalstore bucket lock resume'.
	IsSuspended bool
}

// SetBucketLock enables Object Lock, which cannot be undone, and replaces or removes the default retention. Existing
// versions keep their locks. It fails with [ErrInvalidBucketState] unless versioning is enabled. Every write that
// begins after the call has returned obeys the change.
func (c *Client) SetBucketLock(ctx context.Context, bucket string, retention DefaultRetention) error {
	change := &protocol.SetBucketLock{Bucket: bucket}
	if min(retention.Days, retention.Years) < 0 || max(retention.Days, retention.Years) > MaxRetentionDays {
		return newErrorf(ErrInvalidArgument, "default retention has %d days and %d years, expected at most %d years",
			retention.Days, retention.Years, MaxRetentionYears)
	}
	if retention != (DefaultRetention{}) {
		change.DefaultRetention = &protocol.DefaultRetention{
			Mode: protocol.RetentionMode(retention.Mode), Days: uint32(retention.Days), Years: uint32(retention.Years),
		}
	}
	if err := change.DefaultRetention.Validate(); err != nil {
		return classifyError(ErrInvalidArgument, err)
	}
	return c.mutateBucket(ctx, bucket, identity{"SetBucketLock", fmt.Sprint(retention)},
		&protocol.Mutation{Operation: &protocol.Mutation_SetBucketLock{SetBucketLock: change}})
}

func decodeBucketLock(lock *protocol.BucketLock) BucketLock {
	retention := lock.GetDefaultRetention()
	return BucketLock{IsEnabled: lock != nil, IsSuspended: lock.GetIsSuspended(), DefaultRetention: DefaultRetention{
		Mode: RetentionMode(retention.GetMode()), Days: int(retention.GetDays()), Years: int(retention.GetYears()),
	}}
}

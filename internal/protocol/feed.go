package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

// MethodReadFeed is a linearizable read of a bucket's change feed.
var MethodReadFeed = rpc.NewMethod[ReadFeedRequest, ReadFeedResponse](
	220, "ReadFeed", rpc.Bulk, rpc.ClientToCoordinator)

// The limits of change feeds.
const (
	MinFeedRetention     = time.Second
	DefaultFeedRetention = 24 * time.Hour
	MaxFeedRetention     = 30 * 24 * time.Hour

	MinFeedBytes     = 64 << 10
	DefaultFeedBytes = 1 << 30
	// MaxTotalFeedBytes bounds the sum of the size limits of all feeds.
	MaxTotalFeedBytes uint64 = 256 << 30
)

// ValidateFeedLimits accepts 0 for either limit.
func ValidateFeedLimits(retention time.Duration, maxBytes uint64) error {
	if retention != 0 && (retention < MinFeedRetention || retention > MaxFeedRetention) {
		return Errorf(Code_INVALID_ARGUMENT, "retention of the feed is %v, expected %v to %v",
			retention, MinFeedRetention, MaxFeedRetention)
	}
	if maxBytes != 0 && (maxBytes < MinFeedBytes || maxBytes > MaxTotalFeedBytes) {
		return Errorf(Code_INVALID_ARGUMENT, "size limit of the feed is %d bytes, expected %d KiB to %d GiB",
			maxBytes, MinFeedBytes>>10, MaxTotalFeedBytes>>30)
	}
	return nil
}

// Validate is ValidateFeedLimits for the limits of e.
func (e *EnableFeed) Validate() error {
	return ValidateFeedLimits(time.Duration(e.RetentionSeconds)*time.Second, e.MaxBytes)
}

// GetBytes returns the size of the feed's events.
func (f *Feed) GetBytes() uint64 {
	return f.AddedBytes - f.RemovedBytes
}

// GetSharedID returns the ID that the feed has in all cells.
func (f *Feed) GetSharedID() uint64 {
	if f.OriginId != 0 {
		return f.OriginId
	}
	return f.Id
}

// MergeBarriers returns the latest of barriers for each cell, in ascending cell number. It modifies the slice.
func MergeBarriers(barriers []*FeedBarrier) []*FeedBarrier {
	slices.SortStableFunc(barriers, func(left, right *FeedBarrier) int {
		return cmp.Or(cmp.Compare(left.Cell, right.Cell),
			cmp.Compare(right.Position.GetSequence(), left.Position.GetSequence()))
	})
	return slices.CompactFunc(barriers, func(left, right *FeedBarrier) bool { return left.Cell == right.Cell })
}
